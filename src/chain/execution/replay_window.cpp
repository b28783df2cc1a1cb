#include "execution/replay_window.hpp"

namespace tuvalo::execution {

void ReplayWindow::end_block(protocol::Height height) {
  // The capacity stays, so steady load never rehashes.
  Bucket& bucket = get_bucket(height);
  if (!bucket.empty()) bucket.clear();
}

void ReplayWindow::encode_to(Encoder& encoder) const {
  for (const Bucket& bucket : buckets_) {
    std::vector<IdPrefix> ids(bucket.begin(), bucket.end());
    std::ranges::sort(ids);
    encoder.write(ids);
  }
}

void ReplayWindow::decode_from(Decoder& decoder) {
  for (Bucket& bucket : buckets_) {
    const auto ids = decoder.read<std::vector<IdPrefix>>();
    if (std::ranges::adjacent_find(ids, std::greater_equal()) != ids.end()) decoder.fail("order ids are not ascending");
    bucket = Bucket(ids.begin(), ids.end());
  }
}

}  // namespace tuvalo::execution
