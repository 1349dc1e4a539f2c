// This replica's peers, as sources of single blocks for mending its volume.
#pragma once

#include <stop_token>

#include "replica/process/membership.h"
#include "volume/lending.h"

namespace understudy::replica {

// As a volume::Lender, but it also throws once it is told to stop.
using PeerLender = std::function<Bytes(ByteView request, const std::stop_token&)>;

// It dials when it is first asked. One that has failed by itself keeps failing, at once.
PeerLender lender_at(const link::Keys& keys, const config::Node& node, const link::Hello& hello);
PeerLender peer_as_lender(const Membership& membership, Slot peer);

// Waits only until each block has a loan that `settles` it. Returns each lender's loans, or none.
std::vector<std::vector<volume::Loan>> ask_at_once(std::span<const PeerLender> lenders,
                                                   const volume::Borrow& request,
                                                   bool (*settles)(const volume::Loan&),
                                                   const std::stop_token& stop);
// It gives the best loan that any of them does.
volume::Lender as_one_lender(std::vector<PeerLender> lenders, const std::stop_token& stop = {});
volume::Lender peers_as_lender(const Membership& membership, const std::stop_token& stop);

}  // namespace understudy::replica
