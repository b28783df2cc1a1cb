#include "frozen/execution/replay_window.hpp"

#include <boost/endian/conversion.hpp>

namespace tuvalo::frozen {

bool ReplayWindow::Bucket::insert(const IdPrefix& id, uint32_t hash) {
  if (indexes.find(hash, [&](uint32_t index) { return ids[index] == id; }) != exchange::no_index) return false;
  indexes.insert(hash, static_cast<uint32_t>(ids.size()));
  ids.push_back(id);
  return true;
}

bool ReplayWindow::insert(protocol::Height expiry, const protocol::OrderId& id, uint32_t hash) {
  Bucket& bucket = get_bucket(expiry);
  if (bucket.ids.empty()) {
    bucket.ids.reserve(expected_id_count_);
    bucket.indexes.reserve(expected_id_count_);
  }
  return bucket.insert(crypto::truncate_bytes<id_prefix_size>(id), hash);
}

void ReplayWindow::end_block(protocol::Height height) {
  expected_id_count_ = std::exchange(get_bucket(height), {}).ids.size() * 5 / 4;
}

void ReplayWindow::encode_to(Encoder& encoder) const {
  for (const Bucket& bucket : buckets_) {
    std::vector<IdPrefix> ids = bucket.ids;
    // The same order as that of the bytes, without a call to memcmp.
    std::ranges::sort(ids, {}, [](const IdPrefix& id) {
      return std::pair(boost::endian::load_big_u64(id.data()), boost::endian::load_big_u64(&id[8]));
    });
    encoder.write(ids);
  }
}

void ReplayWindow::decode_from(Decoder& decoder) {
  for (Bucket& bucket : buckets_) {
    const auto ids = decoder.read<std::vector<IdPrefix>>();
    if (std::ranges::adjacent_find(ids, std::greater_equal()) != ids.end()) decoder.fail("order ids are not ascending");
    bucket = {};
    for (const IdPrefix& id : ids) bucket.insert(id, compute_hash(id));
  }
}

}  // namespace tuvalo::frozen
