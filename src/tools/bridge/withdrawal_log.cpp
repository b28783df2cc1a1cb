#include "bridge/withdrawal_log.hpp"

#include "bridge/stored_file.hpp"

namespace tuvalo::bridge {

using protocol::WithdrawalAuthorization;

namespace {

constexpr size_t record_bytes = sizeof(protocol::WithdrawalId) + sizeof(int64_t) + sizeof(protocol::ExternalAddress);

Bytes encode_records(std::span<const WithdrawalAuthorization> authorizations) {
  Bytes bytes;
  for (const WithdrawalAuthorization& authorization : authorizations) Encoder(bytes).write(authorization);
  return bytes;
}

}  // namespace

Result<WithdrawalLog> WithdrawalLog::open(const storage::Path& directory) {
  WithdrawalLog log;
  log.path_ = directory / "withdrawals";
  log.lock_ = TUVALO_TRY(to_result(storage::get_posix_file_system().lock_directory(directory)));
  TUVALO_TRY(log.load_file());
  return log;
}

Result<> WithdrawalLog::load_file() {
  storage::FileSystem& file_system = storage::get_posix_file_system();
  file_ = TUVALO_TRY(to_result(file_system.open_file(path_, storage::OpenMode::create)));
  // A killed process may have left records that are not on the disk yet.
  TUVALO_TRY(to_result(file_->sync()));
  TUVALO_TRY(to_result(file_system.sync_directory(path_.parent_path())));
  const Bytes bytes = TUVALO_TRY(to_result(file_system.read_file(path_)));
  std::vector<WithdrawalAuthorization> records(bytes.size() / record_bytes);
  Decoder decoder(bytes);
  for (WithdrawalAuthorization& record : records) decoder.read(record);
  authorizations_.clear();
  tree_ = {};
  levels_.clear();
  indexes_.clear();
  add_leaves(records);
  return {};
}

void WithdrawalLog::add_leaves(std::span<const WithdrawalAuthorization> authorizations) {
  for (const WithdrawalAuthorization& authorization : authorizations) {
    std::vector<crypto::MerkleNode> nodes;
    tree_.append(protocol::compute_hash(authorization), &nodes);
    levels_.resize(std::max(levels_.size(), nodes.size()));
    for (const crypto::MerkleNode& node : nodes) levels_[node.level].push_back(node.hash);
    indexes_.emplace(authorization.id, authorizations_.size());
    authorizations_.push_back(authorization);
  }
}

Result<> WithdrawalLog::restore_file() {
  if (file_->is_intact(get_count() * record_bytes)) return {};
  storage::FileSystem& file_system = storage::get_posix_file_system();
  lock_.reset();
  lock_ = TUVALO_TRY(to_result(file_system.lock_directory(path_.parent_path())));
  TUVALO_TRY(to_result(file_system.replace_file(path_, encode_records(authorizations_))));
  file_ = TUVALO_TRY(to_result(file_system.open_file(path_, storage::OpenMode::existing)));
  return {};
}

Result<> WithdrawalLog::append(std::span<const WithdrawalAuthorization> authorizations) {
  TUVALO_TRY(restore_file());
  if (authorizations.empty()) return {};
  TUVALO_TRY(to_result(file_->write(get_count() * record_bytes, encode_records(authorizations))));
  TUVALO_TRY(to_result(file_->sync()));
  add_leaves(authorizations);
  return {};
}

Result<> WithdrawalLog::discard() {
  TUVALO_TRY(to_result(storage::get_posix_file_system().rename_file(path_, path_.string() + ".damaged")));
  return load_file();
}

std::optional<uint64_t> WithdrawalLog::find_index(const protocol::WithdrawalId& id) const {
  const auto entry = indexes_.find(id);
  return entry != indexes_.end() ? std::optional(entry->second) : std::nullopt;
}

Hash WithdrawalLog::compute_root(uint64_t leaf_count) const {
  if (leaf_count == 0) return crypto::MerkleAccumulator().get_root();
  return crypto::compute_root_from_path(get_leaf(0), prove_withdrawal(0, leaf_count).path).value();
}

ProvenWithdrawal WithdrawalLog::prove_withdrawal(uint64_t index, uint64_t leaf_count) const {
  const auto read_node = [&](uint8_t level, uint64_t node_index) { return levels_.at(level).at(node_index); };
  return {authorizations_.at(index), crypto::build_accumulator_path(index, leaf_count, read_node).value()};
}

}  // namespace tuvalo::bridge
