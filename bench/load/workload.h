// The traffic to offer, and how it is divided among servers, threads and connections.
#pragma once

#include <limits>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/ip_address.h"
#include "base/time.h"

namespace understudy::load {

// The unit of bulk traffic. With its header it fits diod's largest message.
inline constexpr size_t kChunkSize = 60 * kKiB;
inline constexpr size_t kSlowReadSize = 32 * kKiB;
inline constexpr double kUnlimited = std::numeric_limits<double>::infinity();

enum class Role : uint8_t { kChatty, kUploader, kDownloader, kSlowReader, kIdle };

std::string_view name_of(Role role);

// What chatty clients do with the files that were there before. See archive.cc.
enum class ArchiveUse : uint8_t { kBrowse, kWalk, kProbe, kPatch, kStream };

struct Target {
  IpEndpoint endpoint;
  double weight = 1;
};

struct Traffic {
  int connections = 0;
  double requests = 0;  // A second, as are the next two.
  double upload_mb = 0;
  double download_mb = 0;
  double read_back = 1;  // The share of uploaded chunks that is fetched again and compared.
  int depth = 0;         // Operations in flight on one connection; zero leaves it to the role.
  // Set for a closed loop, in which all connections have this role and go as fast as they can.
  std::optional<Role> flat_out;
  std::optional<ArchiveUse> archive;  // Uploads then stay, too.
  size_t archive_files = 0;
};

// For one server.
const std::map<std::string, Traffic>& presets();

struct Workload {
  std::vector<Target> targets;
  Traffic traffic;  // Over all targets.
  uint64_t seed = 1;
  int threads = 2;
  int connect_window = 4;
  Duration arrival_time{};  // If set, clients connect evenly over this time, with no window.
  IpAddress source;         // Zero leaves it to the kernel.
  int wait_replicas = 0;
  std::string export_path;
  std::string user;  // For SMB, as are the next two.
  std::string password;
  bool sign = false;
  bool in_detail = false;  // The result tells periods of the run apart.
  std::string run_name;    // Keeps this run's files and keys apart from any other's.
};

struct ClientPlan {
  Role role = Role::kIdle;
  double rate = 0;  // Requests a second if chatty, and otherwise chunks.
  size_t depth = 1;
  uint64_t seed = 0;
};

// Connections to one server that share a thread, a model, and the files or keys in it.
struct CellPlan {
  std::string name;
  size_t target = 0;
  size_t thread = 0;
  size_t connect_window = 1;
  std::vector<ClientPlan> clients;
};

std::vector<CellPlan> divide(const Workload& workload);

}  // namespace understudy::load
