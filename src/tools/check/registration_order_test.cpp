#include "check/registration_order.hpp"

#include <gmock/gmock.h>

#include "storage/storage_testing.hpp"

namespace tuvalo::check {
namespace {

using storage::require_value;

TEST(RegistrationOrder, IsByHeightAndThenByIndex) {
  const storage::TemporaryDirectory directory;
  const auto writer = require_value(load::HistoryWriter::create(directory.get_path() / "history"));
  load::HistoryFrame frame;
  for (const auto& [trader, previous_height] : {std::pair{1U, 9}, {3U, 5}, {2U, 5}, {2U, 20}}) {
    frame.add_record(load::UpdateRecord{
        trader,
        {.height = protocol::Height(previous_height + 15), .previous_height = protocol::Height(previous_height)}});
  }
  writer->write_frame(frame);
  require_value(writer->finish({}));
  const auto history = require_value(load::HistoryReader::open(directory.get_path() / "history"));
  InlinePool pool;
  EXPECT_THAT(require_value(find_registration_order({&history, 1}, 4, pool)), testing::ElementsAre(2, 3, 1, 0));
}

}  // namespace
}  // namespace tuvalo::check
