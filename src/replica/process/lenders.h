// This replica's peers, as sources of single blocks for mending its volume.
#pragma once

#include <stop_token>

#include "replica/process/membership.h"
#include "volume/lending.h"

namespace understudy::replica {

// Each dials when it is first asked, and blocks. One that has failed keeps failing, at once.
volume::Lender lender_at(const link::Keys& keys, const config::Node& node, const link::Hello& hello,
                         const std::stop_token& stop = {});
volume::Lender peer_as_lender(const Membership& membership, Slot peer, const std::stop_token& stop);
std::vector<volume::Lender> peers_as_lenders(const Membership& membership,
                                             const std::stop_token& stop);

}  // namespace understudy::replica
