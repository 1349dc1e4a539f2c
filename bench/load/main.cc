// understudy-load: seeded, uneven traffic for a file server or Redis, with every reply checked.
#include <fcntl.h>

#include <CLI/CLI.hpp>
#include <random>

#include "base/files.h"
#include "base/process.h"
#include "base/report.h"
#include "load/archive.h"
#include "load/run.h"

namespace understudy::load {
namespace {

constexpr int kFailedChecks = 1;
constexpr int kCouldNotRun = 2;

struct Protocol {
  uint16_t port;
  CellMaker make_cell;
};

const std::map<std::string, Protocol>& protocols() {
  static const std::map<std::string, Protocol> kProtocols{{"9p", {564, make_ninep_cell}},
                                                          {"smb", {445, make_smb_cell}},
                                                          {"nfs", {2049, make_nfs_cell}},
                                                          {"redis", {6379, make_redis_cell}}};
  return kProtocols;
}

struct Options {
  std::string protocol;
  std::vector<std::string> targets;
  std::string preset = "mean";
  std::optional<int> connections;
  std::optional<double> requests;
  std::optional<double> upload_mb;
  std::optional<double> download_mb;
  std::optional<double> read_back;
  std::optional<int> depth;
  std::optional<size_t> archive_files;
  bool plants = false;
  double arrive_over = 0;
  double seconds = 10;
  double warm_up = 1;
  double interval = 1;
  double patience = 20;
  double max_pause_ms = 1500;
  std::string source = "0.0.0.0";
  std::string result_file;
  bool json_progress = false;
};

void add_options(CLI::App& app, Options& options, Workload& workload) {
  const CLI::Range count(1, 10'000'000);
  const CLI::Range amount(0., 1e9);
  app.option_defaults()->always_capture_default();
  app.add_option("protocol", options.protocol)->required()->check(CLI::IsMember(protocols()));
  app.add_option("target", options.targets,
                 "ADDRESS[:PORT][=WEIGHT] (default: $UNDERSTUDY_ADDRESSES, as in `lab exec`)");
  app.add_option("--export", workload.export_path,
                 "The exported folder, or the name of the SMB share");
  app.add_option("--user", workload.user, "For SMB");
  app.add_option("--password", workload.password, "For SMB");
  app.add_flag("--sign", workload.sign, "Sign each SMB request, and check each reply's signature");
  app.add_option("--preset", options.preset, "The traffic for each target")
      ->check(CLI::IsMember(presets()));
  app.add_option("--connections", options.connections, "In all; the preset's rates scale with it")
      ->check(count);
  app.add_option("--requests", options.requests, "A second, in all")->check(amount);
  app.add_option("--upload-mb", options.upload_mb, "A second, in all")->check(amount);
  app.add_option("--download-mb", options.download_mb, "A second, in all, with what is read back")
      ->check(amount);
  app.add_option("--read-back", options.read_back, "The share of uploads to fetch and compare")
      ->check(CLI::Range(0., 1.));
  app.add_option("--depth", options.depth, "The most operations in flight on one connection")
      ->check(CLI::Range(1, 1000));
  app.add_option("--archive-files", options.archive_files, "That are there before the run")
      ->check(count);
  app.add_flag("--plant", options.plants, "Only write those files, into --export on this machine");
  app.add_option("--wait-replicas", workload.wait_replicas, "Follow each Redis SET with WAIT")
      ->check(CLI::Range(0, 100));
  app.add_option("--source", options.source, "The local address to connect from");
  app.add_option("--seed", workload.seed, "Decides what each connection does, and when");
  app.add_option("--threads", workload.threads)->check(CLI::Range(1, 256));
  app.add_option("--connect-window", workload.connect_window, "Connects under way to each target")
      ->check(count);
  app.add_option("--arrive-over", options.arrive_over,
                 "Seconds in which to connect, with no window")
      ->check(amount);
  app.add_option("--seconds", options.seconds, "To measure; 0 is until SIGINT or SIGTERM")
      ->check(amount);
  app.add_option("--warm-up", options.warm_up, "Seconds of traffic before that")->check(amount);
  app.add_option("--patience", options.patience, "Seconds to wait for replies, before and after")
      ->check(amount);
  app.add_option("--max-pause", options.max_pause_ms, "Milliseconds at which a pause fails the run")
      ->check(amount);
  app.add_option("--interval", options.interval, "Seconds between lines of progress")
      ->check(CLI::Range(.1, 1e6));
  app.add_flag("--json-progress", options.json_progress, "Print each line of progress as JSON");
  app.add_option("--result", options.result_file, "Write the whole result here, as JSON");
  app.add_flag("--detail", workload.in_detail, "Add pauses and latencies over time to the result");
}

Target parse_target(const std::string& text, uint16_t usual_port) {
  const size_t equals = text.find('=');
  const std::string address = text.substr(0, equals);
  Target target{std::ranges::count(address, ':') == 1 || address.starts_with('[')
                    ? IpEndpoint::parse(address)
                    : IpEndpoint(IpAddress::parse(address), usual_port)};
  if (equals != std::string::npos &&
      (!CLI::detail::lexical_cast(text.substr(equals + 1), target.weight) ||
       !std::isnormal(target.weight) || target.weight < 0)) {
    throw Error("the weight in `{}` must be a positive number", text);
  }
  return target;
}

std::vector<Target> choose_targets(const Options& options) {
  std::vector<std::string> texts = options.targets;
  const char* from_lab = getenv("UNDERSTUDY_ADDRESSES");
  if (texts.empty() && from_lab != nullptr) texts = CLI::detail::split(from_lab, ',');
  if (texts.empty()) throw Error("name the server's address, or run under `understudy lab exec`");
  std::vector<Target> targets;
  targets.reserve(texts.size());
  for (const std::string& text : texts) {
    targets.push_back(parse_target(text, protocols().at(options.protocol).port));
  }
  return targets;
}

Traffic choose_traffic(const Options& options, size_t targets) {
  Traffic traffic = presets().at(options.preset);
  if (traffic.flat_out && (options.requests || options.upload_mb || options.download_mb)) {
    throw Error("the preset `{}` goes as fast as it can; rates need `mean` or `hot`",
                options.preset);
  }
  const int connections = options.connections.value_or(traffic.connections * targets);
  const double scale = static_cast<double>(connections) / traffic.connections;
  traffic.connections = connections;
  traffic.requests = options.requests.value_or(traffic.requests * scale);
  traffic.upload_mb = options.upload_mb.value_or(traffic.upload_mb * scale);
  traffic.download_mb = options.download_mb.value_or(traffic.download_mb * scale);
  traffic.read_back = options.read_back.value_or(traffic.read_back);
  traffic.archive_files = options.archive_files.value_or(traffic.archive_files);
  traffic.depth = options.depth.value_or(traffic.depth);
  return traffic;
}

void reserve_descriptors(const Workload& workload) {
  const uint64_t limit = raise_open_file_limit();
  if (limit < workload.traffic.connections + 2 * workload.threads + 16U) {
    throw Error("{} connections exceed the limit of {} open files; run several generators",
                workload.traffic.connections, limit);
  }
}

Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(seconds * 1s);
}

int generate(const Options& options, Workload& workload) {
  if (options.protocol != "redis" && workload.export_path.empty()) {
    throw Error("{} needs --export, with the folder or the share to use", options.protocol);
  }
  if (options.plants) {
    workload.traffic = choose_traffic(options, 1);
    plant_archive(workload);
    return 0;
  }
  workload.targets = choose_targets(options);
  workload.traffic = choose_traffic(options, workload.targets.size());
  if (options.protocol == "redis" && workload.traffic.archive) {
    throw Error("the preset `{}` is for file servers", options.preset);
  }
  workload.source = IpAddress::parse(options.source);
  workload.arrival_time = from_seconds(options.arrive_over);
  workload.run_name = fmt::format("load-{:08x}", std::random_device()());
  reserve_descriptors(workload);
  const Fd result_file = options.result_file.empty()
                             ? Fd()
                             : open_file(options.result_file, O_WRONLY | O_CREAT | O_TRUNC, 0644);

  const Schedule schedule{from_seconds(options.warm_up), from_seconds(options.seconds),
                          from_seconds(options.interval), from_seconds(options.patience),
                          from_seconds(options.max_pause_ms / 1000)};
  const auto show = [&](const Json& row) {
    fmt::print("{}", options.json_progress ? row.dump() + "\n" : describe_interval(row));
    fflush(stdout);
  };
  const CellMaker make_cell = protocols().at(options.protocol).make_cell;
  const Json result = Run(workload, make_cell, schedule, show).execute();

  if (result_file) {
    const std::string text = result.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
    write_at(result_file.get(), bytes_of(text), 0);
  }
  fmt::print(options.json_progress ? stderr : stdout, "{}", describe_result(result));
  return result["passed"] == true ? 0 : kFailedChecks;
}

}  // namespace
}  // namespace understudy::load

int main(int argc, char** argv) {
  using namespace understudy;
  CLI::App app("Seeded, uneven traffic for a file server or Redis, with every reply checked.",
               "understudy-load");
  load::Options options;
  load::Workload workload;
  load::add_options(app, options, workload);
  try {
    app.parse(argc, argv);
    return load::generate(options, workload);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : load::kCouldNotRun;
  } catch (const std::exception& error) {
    fmt::print(stderr, "understudy-load: {}\n", printable(error.what()));
    return load::kCouldNotRun;
  }
}
