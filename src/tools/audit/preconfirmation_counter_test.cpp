#include "audit/preconfirmation_counter.hpp"

#include <gmock/gmock.h>

namespace tuvalo::audit {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Judges an order that was promised for the round of block 10.
std::vector<std::string> judge_order(Resolution resolution, Height expiry_height, Height carried_height,
                                     bool was_skipped = false) {
  Findings findings;
  PreconfirmationCounter counter(findings);
  const Block block{protocol::Epoch(1), protocol::Round(12), protocol::Height(10)};
  if (expiry_height >= 10) counter.add_block(block);
  OrderRecord record{.expiry_height = expiry_height, .resolution = resolution};
  record.saved_height = resolution == Resolution::finalized ? carried_height : 0;
  record.preconfirmation.emplace().epoch = 1;
  record.preconfirmation->round = 12;
  counter.add_order(record);
  counter.count_order(record, carried_height, was_skipped);
  if (expiry_height < 10) counter.add_block(block);
  counter.finish();
  return findings.get_messages();
}

TEST(PreconfirmationCounter, FindsACarriedOrderThatDidNotExecute) {
  EXPECT_THAT(judge_order(Resolution::finalized, 15, 10), IsEmpty());
  EXPECT_THAT(judge_order(Resolution::dropped, 15, 10), ElementsAre(HasSubstr("did not execute")));
  EXPECT_THAT(judge_order(Resolution::finalized, 15, 9, true), ElementsAre(HasSubstr("did not execute")));
}

TEST(PreconfirmationCounter, APromiseBindsWhateverTheExpiryHeight) {
  EXPECT_THAT(judge_order(Resolution::finalized, 9, 9), IsEmpty());
  EXPECT_THAT(judge_order(Resolution::dropped, 9, 0), ElementsAre(HasSubstr("expires at height 9")));
  EXPECT_THAT(judge_order(Resolution::dropped, 10, 0), ElementsAre(HasSubstr("nor an ancestor carries it")));
}

TEST(PreconfirmationCounter, JudgesTheSequencingPromiseOfAnEarlierRound) {
  Findings findings;
  PreconfirmationCounter counter(findings);
  counter.add_block({protocol::Epoch(1), protocol::Round(12), protocol::Height(10)});
  counter.add_block({protocol::Epoch(1), protocol::Round(13), protocol::Height(11)});
  const OrderRecord record{.expiry_height = 15,
                           .preconfirmation = Preconfirmation{0, 1, 13},
                           .resolution = Resolution::finalized,
                           .saved_height = 11,
                           .sequencing = Preconfirmation{0, 1, 12}};
  counter.add_order(record);
  counter.count_order(record, 11, false);
  EXPECT_THAT(findings.get_messages(), ElementsAre(HasSubstr("the leader of block 10 promised")));
}

}  // namespace
}  // namespace tuvalo::audit
