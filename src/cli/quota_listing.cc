#include "cli/quota_listing.h"

#include <sstream>

#include "cli/job_caller.h"

namespace understudy::cli {

std::vector<QuotaEntry> ask_about_quotas(const Cluster& cluster, const config::Group& group,
                                         std::vector<std::string> words) {
  words.insert(words.begin(), "quota");
  std::istringstream answer(run_built_in(cluster, group, std::move(words)));
  std::vector<QuotaEntry> entries;
  for (QuotaEntry entry; answer >> entry.id; entries.push_back(entry)) {
    auto& [used, limit] = entry.quota;
    answer >> used.blocks >> used.files >> limit.blocks >> limit.files;
    std::getline(answer.ignore(), entry.path, '\0');
  }
  return entries;
}

std::vector<QuotaEntry> list_quotas(const Cluster& cluster, const config::Group& group,
                                    const std::string& kind) {
  for (std::vector<QuotaEntry> all;;) {
    const std::vector<QuotaEntry> page = ask_about_quotas(
        cluster, group, {kind, std::to_string(all.empty() ? 0 : all.back().id + 1)});
    if (page.empty()) return all;
    all.insert(all.end(), page.begin(), page.end());
  }
}

}  // namespace understudy::cli
