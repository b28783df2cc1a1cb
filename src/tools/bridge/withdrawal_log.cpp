#include "bridge/withdrawal_log.hpp"

#include "bridge/stored_file.hpp"

namespace tuvalo::bridge {

using protocol::WithdrawalAuthorization;

namespace {

constexpr const char* full_file_name = "withdrawals";
constexpr const char* skipped_file_name = "skipped-withdrawals";
constexpr const char* later_file_name = "later-withdrawals";
constexpr size_t record_bytes = sizeof(protocol::WithdrawalId) + sizeof(int64_t) + sizeof(protocol::ExternalAddress);

Bytes encode_records(std::span<const WithdrawalAuthorization> authorizations) {
  Bytes bytes;
  for (const WithdrawalAuthorization& authorization : authorizations) Encoder(bytes).write(authorization);
  return bytes;
}

Result<std::vector<WithdrawalAuthorization>> read_records(const storage::Path& path) {
  const Bytes bytes = TUVALO_TRY(to_result(storage::get_posix_file_system().read_file(path)));
  std::vector<WithdrawalAuthorization> records(bytes.size() / record_bytes);
  Decoder decoder(bytes);
  for (WithdrawalAuthorization& record : records) decoder.read(record);
  return records;
}

Result<> rename_as_damaged(const storage::Path& path) {
  if (std::error_code error; !exists(path, error) && !error) return {};
  return to_result(storage::get_posix_file_system().rename_file(path, path.string() + ".damaged"));
}

// The encoding has the leaf count, and then one peak for each of its set bits, highest first.
std::vector<std::vector<Hash>> list_peaks_by_level(const crypto::MerkleAccumulator& tree) {
  const Bytes bytes = encode(tree);
  Decoder decoder(bytes);
  const auto leaf_count = decoder.read<uint64_t>();
  std::vector<std::vector<Hash>> levels(std::bit_width(leaf_count));
  for (size_t level = levels.size(); level-- > 0;) {
    if ((leaf_count >> level) % 2 == 1) levels[level].push_back(decoder.read<Hash>());
  }
  return levels;
}

}  // namespace

Result<WithdrawalLog> WithdrawalLog::open(const storage::Path& directory) {
  WithdrawalLog log;
  log.directory_ = directory;
  log.lock_ = TUVALO_TRY(to_result(storage::get_posix_file_system().lock_directory(directory)));
  log.skipped_ = read_stored_value<crypto::MerkleAccumulator>(directory / skipped_file_name).value_or(log.skipped_);
  TUVALO_TRY(log.load_file());
  if (log.get_first_index() == 0) return log;
  if (auto records = read_records(directory / full_file_name); records && records->size() >= log.get_first_index()) {
    records->resize(log.get_first_index());
    // After a failure the leaves stay skipped, which the process reports.
    std::ignore = log.fill_skipped_leaves(std::move(*records));
  }
  return log;
}

storage::Path WithdrawalLog::get_file_path() const {
  return directory_ / (get_first_index() > 0 ? later_file_name : full_file_name);
}

Result<> WithdrawalLog::load_file() {
  storage::FileSystem& file_system = storage::get_posix_file_system();
  file_ = TUVALO_TRY(to_result(file_system.open_file(get_file_path(), storage::OpenMode::create)));
  // A killed process may have left records that are not on the disk yet.
  TUVALO_TRY(to_result(file_->sync()));
  TUVALO_TRY(to_result(file_system.sync_directory(directory_)));
  const std::vector<WithdrawalAuthorization> records = TUVALO_TRY(read_records(get_file_path()));
  authorizations_.clear();
  tree_ = skipped_;
  levels_ = list_peaks_by_level(skipped_);
  indexes_.clear();
  add_leaves(records);
  return {};
}

// The log in memory is unchanged after a failure, and the next append() writes it again.
Result<> WithdrawalLog::set_skipped_tree(const crypto::MerkleAccumulator& skipped) {
  TUVALO_TRY(to_result(storage::get_posix_file_system().remove_file(directory_ / later_file_name)));
  TUVALO_TRY(write_stored_bytes(directory_ / skipped_file_name, encode(skipped)));
  WithdrawalLog loaded;
  loaded.directory_ = directory_;
  loaded.skipped_ = skipped;
  TUVALO_TRY(loaded.load_file());
  loaded.lock_ = std::move(lock_);
  *this = std::move(loaded);
  return {};
}

Result<> WithdrawalLog::skip_leaves(const crypto::MerkleAccumulator& skipped) {
  TUVALO_TRY(restore_file());
  if (get_first_index() > 0) TUVALO_TRY(rename_as_damaged(get_file_path()));
  return set_skipped_tree(skipped);
}

Result<> WithdrawalLog::fill_skipped_leaves(std::vector<WithdrawalAuthorization> authorizations) {
  crypto::MerkleAccumulator tree;
  for (const WithdrawalAuthorization& authorization : authorizations)
    tree.append(protocol::compute_hash(authorization));
  if (tree != skipped_) return make_error("the withdrawals are not the {} that were skipped", get_first_index());
  authorizations.insert(authorizations.end(), authorizations_.begin(), authorizations_.end());
  TUVALO_TRY(to_result(
      storage::get_posix_file_system().replace_file(directory_ / full_file_name, encode_records(authorizations))));
  return set_skipped_tree({});
}

void WithdrawalLog::add_leaves(std::span<const WithdrawalAuthorization> authorizations) {
  for (const WithdrawalAuthorization& authorization : authorizations) {
    std::vector<crypto::MerkleNode> nodes;
    tree_.append(protocol::compute_hash(authorization), &nodes);
    levels_.resize(std::max(levels_.size(), nodes.size()));
    for (const crypto::MerkleNode& node : nodes) levels_[node.level].push_back(node.hash);
    indexes_.emplace(authorization.id, get_count() - 1);
    authorizations_.push_back(authorization);
  }
}

Result<> WithdrawalLog::restore_file() {
  if (file_->is_intact(authorizations_.size() * record_bytes)) return {};
  storage::FileSystem& file_system = storage::get_posix_file_system();
  lock_.reset();
  lock_ = TUVALO_TRY(to_result(file_system.lock_directory(directory_)));
  TUVALO_TRY(write_stored_bytes(directory_ / skipped_file_name, encode(skipped_)));
  TUVALO_TRY(to_result(file_system.replace_file(get_file_path(), encode_records(authorizations_))));
  file_ = TUVALO_TRY(to_result(file_system.open_file(get_file_path(), storage::OpenMode::existing)));
  return {};
}

Result<> WithdrawalLog::append(std::span<const WithdrawalAuthorization> authorizations) {
  TUVALO_TRY(restore_file());
  if (authorizations.empty()) return {};
  TUVALO_TRY(to_result(file_->write(authorizations_.size() * record_bytes, encode_records(authorizations))));
  TUVALO_TRY(to_result(file_->sync()));
  add_leaves(authorizations);
  return {};
}

Result<> WithdrawalLog::discard() {
  for (const char* name : {full_file_name, later_file_name}) TUVALO_TRY(rename_as_damaged(directory_ / name));
  return set_skipped_tree({});
}

const Hash& WithdrawalLog::get_node(uint8_t level, uint64_t index) const {
  return levels_.at(level).at(index - (get_first_index() >> level) / 2 * 2);
}

bool WithdrawalLog::has_root(uint64_t leaf_count, const Hash& root) const {
  return leaf_count >= get_first_index() && leaf_count <= get_count() && compute_root(leaf_count) == root;
}

std::optional<uint64_t> WithdrawalLog::find_index(const protocol::WithdrawalId& id) const {
  const auto entry = indexes_.find(id);
  return entry != indexes_.end() ? std::optional(entry->second) : std::nullopt;
}

Hash WithdrawalLog::compute_root(uint64_t leaf_count) const {
  const uint64_t index = get_first_index();
  if (leaf_count == index) return skipped_.get_root();
  return crypto::compute_root_from_path(get_leaf(index), prove_withdrawal(index, leaf_count).path).value();
}

ProvenWithdrawal WithdrawalLog::prove_withdrawal(uint64_t index, uint64_t leaf_count) const {
  const auto read_node = [&](uint8_t level, uint64_t node_index) { return get_node(level, node_index); };
  return {get_authorization(index), crypto::build_accumulator_path(index, leaf_count, read_node).value()};
}

}  // namespace tuvalo::bridge
