// The rules of protocol versions 1 to 3 behind the interface of the current ones, so that one test runs on both.
#pragma once

#include "exchange/exchange.hpp"
#include "frozen/exchange/exchange.hpp"

namespace tuvalo::exchange {

template <protocol::ProtocolVersion Version>
class FrozenExchange : public frozen::exchange::Exchange {
 public:
  void begin_block(uint64_t height, uint64_t time_ms) { Exchange::begin_block(height, time_ms, Version); }
  // A report is the mark at once.
  void update_marks() {}

  // These rules have no views, so reads go through a migrated copy, which has the same marks.
  protocol::AccountView get_account_view(AccountIndex account) const {
    return migrate_copy().get_account_view(account);
  }
  Totals compute_totals() const { return migrate_copy().compute_totals(); }

 private:
  tuvalo::exchange::Exchange migrate_copy() const { return decode<tuvalo::exchange::Exchange>(encode(*this)).value(); }
};

}  // namespace tuvalo::exchange
