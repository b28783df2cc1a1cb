#include "wallet/order_id_counter.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <cstdlib>

#include "crypto/random.hpp"

namespace tuvalo::wallet {
namespace {

using protocol::ClientOrderId;

// Above ids that count from the time in microseconds, and exact as JSON numbers.
constexpr ClientOrderId min_id = ClientOrderId{1} << 52;
constexpr ClientOrderId end_id = ClientOrderId{1} << 53;

std::optional<ClientOrderId> increment_counter(int descriptor, ClientOrderId first_id) {
  if (::flock(descriptor, LOCK_EX) != 0) return std::nullopt;
  ClientOrderId id = 0;
  const bool is_valid = ::pread(descriptor, &id, sizeof id, 0) == sizeof id && id >= min_id && id < end_id - 1;
  id = is_valid ? id + 1 : first_id;
  if (::pwrite(descriptor, &id, sizeof id, 0) != sizeof id || ::fdatasync(descriptor) != 0) return std::nullopt;
  return id;
}

}  // namespace

launch::Path get_state_directory() {
  for (const auto& [variable, suffix] : {std::pair{"XDG_STATE_HOME", "tuvalo"}, {"HOME", ".local/state/tuvalo"}}) {
    const char* value = std::getenv(variable);
    if (value != nullptr && launch::Path(value).is_absolute()) return launch::Path(value) / suffix;
  }
  return {};
}

ClientOrderId reserve_order_id(const protocol::ChainId& chain_id, const protocol::AccountId& account,
                               const launch::Path& state_directory) {
  const ClientOrderId random_id = min_id + crypto::get_system_random().generate_u64() % (end_id - min_id);
  if (state_directory.empty()) return random_id;
  std::error_code error;
  std::filesystem::create_directories(state_directory / "order-ids", error);
  const launch::Path path =
      state_directory / "order-ids" / to_hex(crypto::hash_encoded("tuvalo/order-id-counter", chain_id, account));
  const int descriptor = ::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  if (descriptor < 0) return random_id;
  const std::optional<ClientOrderId> id = increment_counter(descriptor, random_id);
  ::close(descriptor);
  return id.value_or(random_id);
}

}  // namespace tuvalo::wallet
