// The codec of `protocol` only grows. A faulty sender may have put bytes in an old block that release 0.5.0 could not
// decode and this release can, so every later field or alternative of an action or a record is rejected here.
#pragma once

#include "protocol/records.hpp"

namespace tuvalo::frozen {

bool exists_in_version_3(const protocol::Action& action);
bool exists_in_version_3(const protocol::Record& record);

}  // namespace tuvalo::frozen
