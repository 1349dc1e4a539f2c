#include "cli/init_trusted.h"

#include <boost/algorithm/hex.hpp>

#include "base/aliases.h"
#include "base/codec.h"
#include "base/originals.h"
#include "base/report.h"
#include "cli/machines.h"
#include "volume/trusted_xattrs.h"

namespace understudy::cli {
namespace {

constexpr size_t kBytesPerMessage = 4 * kMiB;

void send(const Cluster& cluster, const config::Member& first, const volume::TrustedXattrs& all) {
  for (auto next = all.begin(); next != all.end();) {
    volume::TrustedXattrs part;
    for (size_t size = 0; next != all.end() && size < kBytesPerMessage; ++next) {
      size += encode(*part.insert(*next).first).size();
    }
    const std::string hex = boost::algorithm::hex(std::string(text_of(encode(part))));
    cluster.ask(first, {{"op", "trusted"}, {"xattrs", hex}});
  }
}

// There, not even root can read them.
bool is_in_user_namespace() {
  return text_of(read_file("/proc/self/uid_map")).find(" 4294967295") == std::string_view::npos;
}

// The replica cannot tell, since its service makes every mount read-only.
void warn_of_restraining_mounts(const std::vector<std::string>& data) {
  const Disks disks;
  for (const Path folder : data) {
    for (const Path& point : disks.points_below(beneath_covers(folder).name)) {
      const Mount mount = disks.holding(point);
      if (!mount.is_read_only && !mount.is_noexec) continue;
      report_warning("{} is mounted {}, which the group's copy is not", point.string(),
                     mount.is_read_only ? "read-only" : "noexec");
    }
  }
}

}  // namespace

size_t supply_trusted_xattrs(const Cluster& cluster, const config::Group& group, bool accept_loss) {
  const std::vector<std::string>& data = group.server.data;
  if (data.empty()) return 0;
  const config::Member first = cluster.config().replica(group.replicas.front().name);
  const Json theirs = cluster.ask(first, {{"op", "folders"}});
  const bool is_its_host = field<uint64_t>(theirs, "folders") == volume::identify_folders(data);
  if (is_its_host) warn_of_restraining_mounts(data);
  if (field<bool>(theirs, "reads_trusted")) return 0;
  if (volume::can_read_trusted_xattrs() && is_its_host) {
    volume::TrustedXattrs all;
    for (const Path folder : data) {
      all.merge(volume::read_trusted_xattrs(beneath_covers(folder).location));
    }
    send(cluster, first, all);
    return all.size();
  }
  const std::string loss = fmt::format(
      "replica \"{}\" cannot see whether the data folders have trusted.* extended attributes, so "
      "group \"{}\" gets none. Only `init` as root on {} can read them",
      first.node().name, group.name, describe_host(cluster.config(), first.node()));
  if (!field<bool>(theirs, "is_empty") && !accept_loss && !is_in_user_namespace()) {
    throw Error("{}. Nothing was changed: run it there, or add --accept-lost-attributes", loss);
  }
  report_warning("{}", loss);
  return 0;
}

}  // namespace understudy::cli
