// Peers' messages: their decoder, and whole simulated validators and SDK clients that receive mutated ones.
#include "fuzz/decoder_target.hpp"
#include "protocol/supported_version.hpp"
#include "sim/trader.hpp"
#include "transport/peer_transport.hpp"

namespace tuvalo::fuzz {
namespace {

using namespace protocol;

constexpr ValidatorIndex faulty_index = 0;
constexpr sim::HostId honest_trader_host = 32;
constexpr sim::HostId faulty_trader_host = 33;

// Signs again whatever the faulty validator can sign, so that a mutated message passes authentication.
struct Signer {
  ChainId chain_id{};
  crypto::SigningKey key = sim::make_consensus_key(faulty_index);

  Signature sign(const auto& statement) const { return key.sign(compute_signing_hash(chain_id, statement)); }

  template <class T>
  void operator()(T& value) const {
    if constexpr (std::is_same_v<T, Batch>) {
      if (value.header.lane == faulty_index) value.signature = sign(static_cast<const BatchHeader&>(value.header));
    } else if constexpr (std::is_same_v<T, consensus::Proposal>) {
      value.signature = sign(ProposalStatement{consensus::get_block_ref(*value.block)});
    } else if constexpr (std::is_same_v<T, SignedPromise>) {
      value.signature = sign(value.promise);
    } else if constexpr (requires { value.signature = sign(value.statement); }) {
      value.signature = sign(value.statement);
    }
  }
};

// Replaces some of a host's frames by mutations of them, or of frames that it sent earlier.
class FrameMutator {
 public:
  FrameMutator(Choices& choices, const ChainId& chain_id, bool is_trader)
      : choices_(choices), signer_{chain_id}, is_trader_(is_trader), mutation_percent_(1 + choices.draw(50)) {}

  net::SharedFrame operator()(sim::HostId /*receiver*/, uint16_t server_port, net::SharedFrame frame) {
    if (frame->empty() || *frame == make_version_greeting()) return frame;
    std::vector<net::SharedFrame>& sent_frames = sent_frames_[server_port];
    sent_frames.push_back(frame);
    if (!choices_.draw_chance(mutation_percent_)) return frame;
    if (choices_.draw_chance(20)) frame = sent_frames[choices_.draw(sent_frames.size())];
    if (server_port != sim::client_port) return mutate_frame<transport::PeerMessage>(*frame);
    // A validator is both a server and a client of client ports.
    const bool is_request = is_trader_ || !decode<ValidatorMessage>(*frame);
    return is_request ? mutate_frame<TraderMessage>(*frame) : mutate_frame<ValidatorMessage>(*frame);
  }

 private:
  template <class Message>
  net::SharedFrame mutate_frame(const Bytes& frame) {
    Message message = decode<Message>(frame).value();
    mutate_value(message, choices_, choices_.draw_chance(70) ? 1 : choices_.draw(8));
    visit_parts(message, signer_);
    return std::make_shared<const Bytes>(encode(message));
  }

  Choices& choices_;
  Signer signer_;
  bool is_trader_;
  uint64_t mutation_percent_;
  std::map<uint16_t, std::vector<net::SharedFrame>> sent_frames_;  // by server port
};

// One of four validators and one of two traders mutate what they send, across an epoch change and a catch-up.
void run_cluster(ByteView input) {
  Choices choices(input);
  sim::Cluster cluster({.seed = choices.draw(UINT32_MAX)});
  cluster.start_all();
  sim::Trader honest_trader(cluster, honest_trader_host);
  const sim::Trader faulty_trader(cluster, faulty_trader_host);
  cluster.checker.mark_faulty(faulty_index);
  cluster.scheduler.run_for(choices.draw(1000) * 1ms);

  for (const sim::HostId host : {sim::HostId{faulty_index}, faulty_trader_host}) {
    cluster.fabric.edit_conditions(host).filter =
        FrameMutator(choices, cluster.genesis.compute_chain_id(), host == faulty_trader_host);
  }
  cluster.scheduler.run_for(3s);
  sim::Host& restarted = cluster.hosts.back();
  const bool is_disk_replaced = choices.draw_chance(50);
  cluster.kill(restarted);
  if (is_disk_replaced) cluster.replace_disk(restarted, std::make_unique<storage::MemoryFileSystem>());
  cluster.scheduler.run_for(choices.draw(500) * 1ms);
  cluster.start(restarted);
  cluster.scheduler.run_for(1500ms);

  // With an empty disk a second validator counts as faulty, which four validators need not survive.
  if (!is_disk_replaced) {
    const Height height = cluster.checker.get_finalized_height() + 3;
    if (!cluster.scheduler.run_until([&] { return cluster.has_caught_up(height); }, 30s)) {
      cluster.checker.fail("the honest validators did not reach height {}", height);
    }
  }
  if (cluster.checker.get_violation().empty()) return;
  fmt::print(stderr, "{}\n", cluster.checker.get_violation());
  std::abort();
}

const Registration registrations[] = {
    {"peer_message", make_decoder_target<transport::PeerMessage>()},
    {"cluster", {run_cluster, [] { return make_random_seeds(4, 64); }, 12}},
};

}  // namespace
}  // namespace tuvalo::fuzz
