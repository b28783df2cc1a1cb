#include "crypto/hash_batch.hpp"

#include <boost/endian/conversion.hpp>

#include "crypto/secret.hpp"
#include "util/assert.hpp"

namespace tuvalo::crypto {
namespace {

using Message = HashBatch::Message;

constexpr size_t block_size = 64;
constexpr size_t length_field_size = 8;

size_t count_blocks(size_t message_size) { return (message_size + length_field_size) / block_size + 1; }

#ifdef __x86_64__

// Only these functions use AVX-512, so the program still runs on a processor without it.
#define TUVALO_AVX512 [[gnu::target("avx512f,avx512bw")]]
#define TUVALO_AVX512_INLINE TUVALO_AVX512 [[gnu::always_inline]] inline

constexpr size_t lane_count = 16;
// With fewer lanes in use, OpenSSL with the SHA instructions is faster.
constexpr size_t min_used_lane_count = 6;

// One word of each lane's message.
using Lanes [[gnu::vector_size(64)]] = uint32_t;
using LaneState = std::array<Lanes, 8>;
using LaneBlock = std::array<Lanes, 16>;

// FIPS 180-4, sections 5.3.3 and 4.2.2.
constexpr std::array<uint32_t, 8> initial_state{0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a,
                                                0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19};
constexpr std::array<uint32_t, 64> round_constants{
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2};

TUVALO_AVX512_INLINE Lanes rotate_right(Lanes words, int bit_count) {
  return words >> bit_count | words << (32 - bit_count);
}

TUVALO_AVX512_INLINE Lanes swap_bytes(Lanes words) {
  return (rotate_right(words, 8) & 0xff00ff00) | (rotate_right(words, 24) & 0x00ff00ff);
}

// Four perfect shuffles transpose a matrix of 16 by 16 words.
TUVALO_AVX512_INLINE void transpose_block(LaneBlock& rows) {
#pragma GCC unroll 4
  for (size_t pass = 0; pass < 4; ++pass) {
    const LaneBlock input = rows;
#pragma GCC unroll 8
    for (size_t row = 0; row < 8; ++row) {
      const Lanes first = input[row];
      const Lanes second = input[row + 8];
      rows[2 * row] = __builtin_shufflevector(first, second, 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
      rows[2 * row + 1] =
          __builtin_shufflevector(first, second, 8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31);
    }
  }
}

// FIPS 180-4, section 6.2.2, on one block of each lane.
TUVALO_AVX512_INLINE void compress_blocks(LaneState& state, const std::array<const uint8_t*, lane_count>& blocks) {
  LaneBlock schedule;
#pragma GCC unroll 16
  for (size_t lane = 0; lane < lane_count; ++lane) {
    Lanes words;
    std::memcpy(&words, blocks[lane], block_size);
    schedule[lane] = swap_bytes(words);
  }
  transpose_block(schedule);
  auto [a, b, c, d, e, f, g, h] = state;
#pragma GCC unroll 64
  for (size_t round = 0; round < round_constants.size(); ++round) {
    Lanes& word = schedule[round % 16];
    if (round >= 16) {
      const Lanes x = schedule[(round - 15) % 16];
      const Lanes y = schedule[(round - 2) % 16];
      word += (rotate_right(x, 7) ^ rotate_right(x, 18) ^ x >> 3) + schedule[(round - 7) % 16] +
              (rotate_right(y, 17) ^ rotate_right(y, 19) ^ y >> 10);
    }
    const Lanes t1 = h + round_constants[round] + word + (g ^ (e & (f ^ g))) +
                     (rotate_right(e, 6) ^ rotate_right(e, 11) ^ rotate_right(e, 25));
    const Lanes t2 = (rotate_right(a, 2) ^ rotate_right(a, 13) ^ rotate_right(a, 22)) + ((a & b) | (c & (a | b)));
    h = g, g = f, f = e, e = d + t1, d = c, c = b, b = a, a = t1 + t2;
  }
  state = {state[0] + a, state[1] + b, state[2] + c, state[3] + d,
           state[4] + e, state[5] + f, state[6] + g, state[7] + h};
}

// Hashes the messages at `indexes`. A lane takes the next message when it has finished one.
TUVALO_AVX512 void hash_in_lanes(const uint8_t* buffer, std::span<const Message> messages,
                                 std::span<const uint32_t> indexes, std::span<Hash> hashes) {
  LaneState state{};
  std::array<const uint8_t*, lane_count> blocks{};
  blocks.fill(buffer);
  std::array<size_t, lane_count> remaining_block_counts{};
  std::array<Hash*, lane_count> outputs{};
  auto next_index = indexes.begin();
  for (size_t finished_count = 0; finished_count < indexes.size();) {
    Lanes is_started{};
    for (size_t lane = 0; lane < lane_count && next_index != indexes.end(); ++lane) {
      if (remaining_block_counts[lane] > 0) continue;
      blocks[lane] = buffer + messages[*next_index].offset;
      remaining_block_counts[lane] = count_blocks(messages[*next_index].size);
      outputs[lane] = &hashes[*next_index++];
      is_started[lane] = 1;
    }
    for (size_t word = 0; word < state.size(); ++word)
      state[word] = is_started != 0 ? Lanes{} + initial_state[word] : state[word];
    compress_blocks(state, blocks);

    LaneBlock digests{};
    for (size_t word = 0; word < state.size(); ++word) digests[word] = swap_bytes(state[word]);
    transpose_block(digests);
    for (size_t lane = 0; lane < lane_count; ++lane) {
      if (remaining_block_counts[lane] == 0) continue;
      if (--remaining_block_counts[lane] > 0) {
        blocks[lane] += block_size;
      } else {
        std::memcpy(outputs[lane], &digests[lane], sizeof(Hash));
        ++finished_count;
      }
    }
  }
}

// The most blocks of a message that is hashed in a lane. A longer one would leave most other lanes idle.
size_t get_max_lane_block_count(size_t total_block_count) {
  static const bool has_instructions = __builtin_cpu_supports("avx512f") && __builtin_cpu_supports("avx512bw");
  return has_instructions ? total_block_count / min_used_lane_count : 0;
}

#else

void hash_in_lanes(const uint8_t*, std::span<const Message>, std::span<const uint32_t>, std::span<Hash>) {}
size_t get_max_lane_block_count(size_t /*total_block_count*/) { return 0; }

#endif

}  // namespace

HashBatch::HashBatch(size_t expected_count) : buffer_(expected_count * 2 * block_size) {
  messages_.reserve(expected_count);
}

FixedBytes<1> HashBatch::encode_length(size_t length) {
  TUVALO_ASSERT(length <= UINT8_MAX);
  return {static_cast<uint8_t>(length)};
}

uint8_t* HashBatch::allocate_message(size_t size) {
  const size_t offset = used_size_;
  const size_t end = offset + count_blocks(size) * block_size;
  if (end > buffer_.size()) {
    Bytes larger(2 * end);
    std::copy_n(buffer_.data(), offset, larger.data());
    wipe_bytes(buffer_);
    buffer_ = std::move(larger);
  }
  used_size_ = end;
  messages_.push_back({offset, size});
  buffer_[offset + size] = 0x80;
  boost::endian::store_big_u64(&buffer_[end - length_field_size], size * 8);
  return &buffer_[offset];
}

void HashBatch::take_hashes(std::span<Hash> hashes) {
  TUVALO_ASSERT(hashes.size() == messages_.size());
  const size_t max_lane_block_count = get_max_lane_block_count(used_size_ / block_size);
  std::vector<uint32_t> lane_indexes;
  if (max_lane_block_count > 0) lane_indexes.reserve(messages_.size());
  for (uint32_t index = 0; index < messages_.size(); ++index) {
    const auto [offset, size] = messages_[index];
    if (count_blocks(size) <= max_lane_block_count) {
      lane_indexes.push_back(index);
    } else {
      hashes[index] = compute_sha256(ByteView(buffer_).subspan(offset, size));
    }
  }
  if (!lane_indexes.empty()) hash_in_lanes(buffer_.data(), messages_, lane_indexes, hashes);
  wipe_bytes(MutableByteView(buffer_).first(std::exchange(used_size_, 0)));
  messages_.clear();
}

}  // namespace tuvalo::crypto
