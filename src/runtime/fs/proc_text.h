// The longer texts of /proc, in Linux's formats. Figures that would differ between replicas, such
// as processor time and resident memory, are replaced with ones that follow from the log.
#pragma once

#include "runtime/fs/made_up_table.h"

namespace understudy::runtime::fs {

std::string describe_processor(const Viewing& view);
std::string describe_ipv6_addresses(const Viewing& view);
std::string describe_load(const Viewing& view);
std::string describe_memory(const Viewing& view);
std::string describe_system(const Viewing& view);
std::string describe_uptime(const Viewing& view);
std::string describe_mounts(const Viewing& view);
std::string describe_mounts_fully(const Viewing& view);
std::string draw_uuid(const Viewing& view);

std::string describe_arguments(const Viewing& view);
std::string describe_environment(const Viewing& view);
std::string describe_name(const Viewing& view);
std::string describe_pages(const Viewing& view);
std::string describe_state(const Viewing& view);
std::string describe_state_briefly(const Viewing& view);

}  // namespace understudy::runtime::fs
