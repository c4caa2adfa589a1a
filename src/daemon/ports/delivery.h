#pragma once

#include "api/delivery.h"

namespace mpdgram::daemon {

using api::Delivery;
using api::Receipt;

}  // namespace mpdgram::daemon
