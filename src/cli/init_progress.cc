#include "cli/init_progress.h"

#include "base/originals.h"
#include "cli/table.h"
#include "volume/trusted_xattrs.h"

namespace understudy::cli {
namespace {

// In bytes of content that take as long.
constexpr uint64_t kWorkPerFile = 16 * kKiB;

}  // namespace

ImportProgress::ImportProgress(const Cluster& cluster, const config::Group& group)
    : cluster_(cluster), first_{group, 0} {
  if (!volume::can_read_trusted_xattrs() ||
      field<uint64_t>(cluster.ask(first_, {{"op", "folders"}}), "folders") !=
          volume::identify_folders(group.server.data)) {
    return;
  }
  counter_ = std::jthread([this](const std::stop_token& stop) { count(stop); });
}

void ImportProgress::count(const std::stop_token& stop) try {
  uint64_t work = 0;
  const auto add = [&](const volume::HostItem& item) {
    if (stop.stop_requested()) throw Error("the import has ended");
    if (!S_ISREG(item.status.st_mode)) return;
    work += kWorkPerFile + std::min(item.status.st_size, item.status.st_blocks * S_BLKSIZE);
  };
  for (const Path folder : first_.group.server.data) {
    volume::walk_host(canonical(beneath_covers(folder).location), add, [](const auto&) {});
  }
  whole_work_ = work;
} catch (const std::exception&) {
  // The import meets the same trouble, and reports it.
}

std::string ImportProgress::describe() try {
  const Json reply = cluster_.ask(first_, {{"op", "import"}}, Cluster::kAnswerTimeout);
  const auto files = field<uint64_t>(reply, "files");
  const auto bytes = field<uint64_t>(reply, "bytes");
  if (files == 0) return "";
  const uint64_t work = files * kWorkPerFile + bytes;
  if (!estimate_) estimate_.emplace(work);
  return fmt::format("{}: {} files, {}{}", first_.group.name, files, format_bytes(bytes),
                     whole_work_ > work ? time_left(estimate_->left(work, whole_work_)) : "");
} catch (const Error&) {
  return "";
}

}  // namespace understudy::cli
