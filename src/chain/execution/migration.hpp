// The one step from the frozen rules to the live ones.
#pragma once

#include "execution/state_data.hpp"
#include "frozen/execution/state_data.hpp"

namespace tuvalo::execution {

// The state on which the first block after protocol::last_frozen_version executes.
StateData migrate_state(frozen::StateData old_state);

}  // namespace tuvalo::execution
