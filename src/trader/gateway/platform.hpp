// Everything through which an account reaches time, randomness, disks and the observer. The simulator replaces it.
#pragma once

#include "crypto/random.hpp"
#include "gateway/database.hpp"
#include "statement/statement.hpp"
#include "util/time.hpp"

namespace tuvalo::gateway {

// As statement::update_statement(), with the configured observer.
using StatementUpdater =
    std::function<Result<>(statement::Statement&, const crypto::ViewerKey&, const statement::UpdateOptions&)>;

// How many rows of each list (ended orders, trades, incomes) are where.
struct RowLimits {
  size_t retained_count = 512;  // The newest stay in memory.
  size_t min_batch_count = 1'536;
  size_t max_batch_count = 4'096;
  size_t page_count = 256;                   // Of one encrypted value of the archive.
  uint64_t max_archived_count = 10'000'000;  // Past it, the archive removes its oldest pages.
  size_t shared_count = 400'000;             // In the memory of all accounts together.

  // Past it, the archives lag too far behind, and the accounts that wait for theirs take no action that adds risk.
  size_t get_overload_count() const { return shared_count + shared_count / 4; }

  // The limits of each of `account_count` accounts. Their minimum shares can raise `shared_count`.
  RowLimits divide_memory(size_t account_count) const {
    constexpr size_t min_share = 64;
    const size_t share = std::max(shared_count / std::max<size_t>(account_count, 1), min_share);
    RowLimits divided = *this;
    divided.shared_count = std::max(shared_count, share * account_count);
    divided.retained_count = std::min(retained_count, share / 4);
    divided.min_batch_count = std::min(min_batch_count, share - share / 4);
    return divided;
  }
};

struct Platform {
  const Clock& clock;
  std::function<uint64_t()> get_wall_time_us;
  crypto::RandomSource& random;
  storage::FileSystem& file_system;
  DatabaseOpener open_database;
  StatementUpdater update_statement;  // Empty without an observer.
  RowLimits row_limits{};
};

}  // namespace tuvalo::gateway
