#include "cli/init_progress.h"

#include "base/originals.h"
#include "volume/trusted_xattrs.h"

namespace understudy::cli {

ImportProgress::ImportProgress(const Cluster& cluster, const config::Group& group,
                               bool is_from_image)
    : cluster_(cluster), first_{group, 0} {
  if (is_from_image || !volume::can_read_trusted_xattrs() ||
      field<uint64_t>(cluster.ask(first_, {{"op", "folders"}}), "folders") !=
          volume::identify_folders(group.server.data)) {
    return;
  }
  counter_ = std::jthread([this](const std::stop_token& stop) { count(stop); });
}

void ImportProgress::count(const std::stop_token& stop) try {
  std::atomic<uint64_t> work = 0;
  const auto add = [&](const volume::HostItem& item) {
    if (stop.stop_requested()) throw Error("the import has ended");
    if (!S_ISREG(item.status.st_mode)) return;
    work +=
        volume::Tally::work_of(1, std::min(item.status.st_size, item.status.st_blocks * S_BLKSIZE));
  };
  for (const Path folder : first_.group.server.data) {
    volume::survey_host(canonical(beneath_covers(folder).location), add);
  }
  whole_work_ = work.load();
} catch (const std::exception&) {
  // The import meets the same trouble, and reports it.
}

std::string ImportProgress::describe() try {
  const Json reply = cluster_.ask(first_, {{"op", "import"}}, Cluster::kAnswerTimeout);
  const auto files = field<uint64_t>(reply, "files");
  const auto bytes = field<uint64_t>(reply, "bytes");
  if (files == 0) return "";
  const uint64_t whole = std::max(whole_work_.load(), field<uint64_t>(reply, "whole_work"));
  return fmt::format("{}: {}", first_.group.name, progress_.describe(files, bytes, whole));
} catch (const Error&) {
  return "";
}

}  // namespace understudy::cli
