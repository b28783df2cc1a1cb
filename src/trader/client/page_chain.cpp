#include "client/page_chain.hpp"

#include <ranges>

namespace tuvalo::client {
namespace {

using protocol::ClientOrderIdRun;
using protocol::ListPage;
using protocol::OpenOrderView;

void apply_list_page(ListPage& lists, const ListPage& changes) {
  const auto get_id = [](const OpenOrderView& view) { return view.order.client_order_id; };
  const auto is_unchanged = [&](const OpenOrderView& view) {
    return !std::ranges::binary_search(changes.changed_ids, get_id(view));
  };
  const std::vector<OpenOrderView> old_orders = std::exchange(lists.open_orders, {});
  std::ranges::merge(old_orders | std::views::filter(is_unchanged), changes.open_orders,
                     std::back_inserter(lists.open_orders), {}, get_id, get_id);

  std::vector<ClientOrderIdRun> runs;
  std::ranges::merge(lists.used_id_runs, changes.used_id_runs, std::back_inserter(runs));
  lists.used_id_runs.clear();
  for (const ClientOrderIdRun& run : runs) protocol::append_id_run(lists.used_id_runs, run);
}

}  // namespace

Result<> PageChain::add_page(protocol::Height height, protocol::Height update_height, ListPage page) {
  if (page.base_update_height != update_height_ || height <= height_)
    return make_error("the page of height {} does not follow that of height {}", height, height_);
  if (update_height_) {
    apply_list_page(lists_, page);
  } else {
    lists_ = std::move(page);
  }
  height_ = height;
  update_height_ = update_height;
  return {};
}

}  // namespace tuvalo::client
