// Asks a group about its quotas. See runtime/fs/quotas.h.
#pragma once

#include "cli/cluster.h"
#include "volume/quotas.h"

namespace understudy::cli {

struct QuotaEntry {
  uint64_t id = 0;  // A user's number, or a folder's inode.
  volume::Quota quota;
  std::string path;
};

std::vector<QuotaEntry> ask_about_quotas(const Cluster& cluster, const config::Group& group,
                                         std::vector<std::string> words);
// `kind` is "users" or "folders".
std::vector<QuotaEntry> list_quotas(const Cluster& cluster, const config::Group& group,
                                    const std::string& kind);

}  // namespace understudy::cli
