// Whether this host's firewall would forward no client at all, as after Docker or ufw has set its
// policy. It follows a client's SYN and the reply through the rules that `nft` lists, which include
// those of iptables. Whatever depends on who the client is may go either way.
#pragma once

#include <string>

#include "config/config.h"

namespace understudy::cli {

// Which chain shuts out every client of some group, and the cure. Empty if none does. Throws if the
// rules cannot be listed.
std::string firewall_gap(const config::Config& config);

}  // namespace understudy::cli
