// A set of accounts as a bitmap, which can be scanned in ascending order from any index.
#pragma once

#include <boost/dynamic_bitset.hpp>

#include "frozen/exchange/exchange.hpp"
#include "frozen/exchange/pool.hpp"

namespace tuvalo::frozen::exchange {

class AccountSet {
 public:
  void insert(AccountIndex account) {
    if (account >= bits_.size()) bits_.resize(size_t{account} + 1);
    bits_.set(account);
  }
  // Requires that `account` is a member.
  void erase(AccountIndex account) { bits_.reset(account); }

  // Returns the lowest member at or above `account`, or `no_index`.
  AccountIndex find_from(AccountIndex account) const {
    const size_t index = account == 0 ? bits_.find_first() : bits_.find_next(account - 1);
    return static_cast<AccountIndex>(std::min<size_t>(index, no_index));
  }

 private:
  boost::dynamic_bitset<> bits_;
};

}  // namespace tuvalo::frozen::exchange
