#include "net/framing.hpp"

#include <gtest/gtest.h>
#include <malloc.h>

namespace tuvalo::net {
namespace {

TEST(FramingTest, FramesAndCloseCauseSurviveEverySplit) {
  const std::vector<Bytes> frames{{}, {1}, Bytes(3000, 2), {}, Bytes(5, 3)};
  for (const size_t chunk_size : {1, 2, 3, 4, 5, 7, 1000, 3009, 10'000}) {
    FrameWriter writer;
    for (const Bytes& frame : frames) writer.push_frame(std::make_shared<const Bytes>(frame));
    writer.push_close_cause("a\ncause");

    FrameReader reader;
    std::vector<Bytes> received;
    std::string cause;
    Bytes chunk(chunk_size);
    while (writer.get_size() > 0) {
      ByteView input = ByteView(chunk).first(writer.pop_bytes(chunk));
      auto frame = reader.read_frame(input, 3000);
      for (; frame && *frame; frame = reader.read_frame(input, 3000))
        received.emplace_back((*frame)->begin(), (*frame)->end());
      if (!frame) cause = frame.error().message;
    }
    EXPECT_EQ(received, frames) << chunk_size;
    EXPECT_EQ(cause, "the peer closed the connection: a?cause");
  }
}

TEST(FramingTest, ABacklogTakesLittleMoreMemoryThanItsBytes) {
  const auto get_allocated_bytes = [] { return static_cast<int64_t>(mallinfo2().uordblks + mallinfo2().hblkhd); };
  for (const size_t frame_bytes : {100, 2'000, 16'000, 60'000}) {
    const Bytes frame(frame_bytes);
    const int64_t initial_bytes = get_allocated_bytes();
    FrameWriter writer;
    while (writer.get_size() < 10'000'000) writer.push_frame(frame);
    EXPECT_LT(get_allocated_bytes() - initial_bytes, 11'000'000) << frame_bytes;
  }
}

TEST(FramingTest, RefusesOversizedFrameFromItsHeaderAlone) {
  for (const uint32_t length : {101U, 0x8000'0000U, 0xFFFF'FFFFU}) {
    const Bytes header = encode(length);
    ByteView input = header;
    EXPECT_EQ(FrameReader().read_frame(input, 100).error().reason, CloseReason::frame_too_large);
  }
}

}  // namespace
}  // namespace tuvalo::net
