#include "load/workload.h"

#include <algorithm>
#include <array>

#include "load/model.h"

namespace understudy::load {
namespace {

constexpr int kSmallestCell = 16;
constexpr double kChunksPerMb = 1e6 / kChunkSize;
// What a slow reader manages, at the pace that Client holds it to.
constexpr double kSlowReadsPerSecond = 1.25;

// The busiest of a hundred clients carries a tenth of their traffic.
void add_clients(std::vector<ClientPlan>& clients, Role role, int count, double rate, int depth) {
  const auto weight = [](int rank) { return 1. / (rank + 3); };
  double total = 0;
  for (int rank = 0; rank < count; ++rank) total += weight(rank);
  for (int rank = 0; rank < count; ++rank) {
    clients.push_back({role, rate * weight(rank) / total, static_cast<size_t>(depth)});
  }
}

std::vector<ClientPlan> plan_clients(const Traffic& traffic, int connections, double share) {
  std::vector<ClientPlan> clients;
  const auto depth_or = [&](int usual) { return traffic.depth != 0 ? traffic.depth : usual; };
  if (traffic.flat_out) {
    add_clients(clients, *traffic.flat_out, connections, kUnlimited, depth_or(1));
    return clients;
  }
  const auto percent = [&](int part) {
    return connections < 5 ? 0 : std::max(1, connections * part / 100);
  };
  const int uploaders = percent(3);
  const int downloaders = percent(2);
  const int slow_readers = percent(1);
  const int idle = std::min(percent(50), connections - uploaders - downloaders - slow_readers - 1);
  const int chatty = connections - uploaders - downloaders - slow_readers - idle;

  const double uploads = traffic.upload_mb * share * kChunksPerMb;
  const double read_backs = uploads * traffic.read_back;
  const double slow_reads = slow_readers * kSlowReadsPerSecond;
  const double downloads = std::max(0., traffic.download_mb * share * kChunksPerMb - read_backs -
                                            slow_reads * kSlowReadSize / kChunkSize);
  const double small_requests =
      std::max(0., traffic.requests * share - uploads - read_backs - slow_reads - downloads);

  add_clients(clients, Role::kChatty, chatty, small_requests, depth_or(32));
  add_clients(clients, Role::kUploader, uploaders, uploads, depth_or(8));
  add_clients(clients, Role::kDownloader, downloaders, downloads, depth_or(4));
  add_clients(clients, Role::kSlowReader, slow_readers, kUnlimited, 1);
  add_clients(clients, Role::kIdle, idle, 0, 1);
  return clients;
}

Traffic flat_out(ArchiveUse use, size_t files, int connections, int depth) {
  return {.connections = connections,
          .depth = depth,
          .flat_out = Role::kChatty,
          .archive = use,
          .archive_files = files};
}

}  // namespace

std::string_view name_of(Role role) {
  constexpr std::array kNames{"chatty", "uploader", "downloader", "slow reader", "idle"};
  return kNames.at(static_cast<size_t>(role));
}

const std::map<std::string, Traffic>& presets() {
  static const std::map<std::string, Traffic> kPresets{
      {"mean", {.connections = 3125, .requests = 6000, .upload_mb = 16, .download_mb = 25}},
      {"hot", {.connections = 9400, .requests = 25000, .upload_mb = 156, .download_mb = 250}},
      {"cold",
       {.connections = 3125,
        .requests = 6000,
        .upload_mb = 16,
        .download_mb = 0,
        .read_back = .25,
        .archive = ArchiveUse::kBrowse,
        .archive_files = 50'000}},
      {"walk", flat_out(ArchiveUse::kWalk, 1'000'000, 64, 1)},
      {"probe", flat_out(ArchiveUse::kProbe, 8, 64, 1)},
      {"patch", flat_out(ArchiveUse::kPatch, 1, 4, 64)},
      {"stream", flat_out(ArchiveUse::kStream, 1, 16, 8)},
      {"requests", {.connections = 3000, .flat_out = Role::kChatty}},
      {"upload", {.connections = 32, .read_back = .05, .depth = 4, .flat_out = Role::kUploader}},
      {"download", {.connections = 32, .depth = 4, .flat_out = Role::kDownloader}},
  };
  return kPresets;
}

std::vector<CellPlan> divide(const Workload& workload) {
  double total_weight = 0;
  for (const Target& target : workload.targets) total_weight += target.weight;

  std::vector<CellPlan> cells;
  std::vector<double> thread_loads(workload.threads);
  double share_so_far = 0;
  int connections_so_far = 0;
  for (size_t target = 0; target < workload.targets.size(); ++target) {
    const double share = workload.targets[target].weight / total_weight;
    const int most = std::max(
        1., share * workload.traffic.connections / (workload.traffic.flat_out ? 1 : kSmallestCell));
    const int count = std::clamp<int>(std::lround(share * workload.threads), 1, most);
    for (int i = 0; i < count; ++i) {
      share_so_far += share / count;
      const int connections =
          std::lround(share_so_far * workload.traffic.connections) - connections_so_far;
      if (connections == 0) continue;
      connections_so_far += connections;
      const auto lightest = std::min_element(thread_loads.begin(), thread_loads.end());
      *lightest += share / count;
      CellPlan cell{fmt::format("{}-{}", workload.run_name, cells.size()), target,
                    static_cast<size_t>(lightest - thread_loads.begin()),
                    static_cast<size_t>(std::max(1, workload.connect_window / count)),
                    plan_clients(workload.traffic, connections, share / count)};
      Random seeds(key_of({workload.seed, cells.size()}));
      for (ClientPlan& client : cell.clients) client.seed = seeds.next();
      cells.push_back(std::move(cell));
    }
  }
  return cells;
}

}  // namespace understudy::load
