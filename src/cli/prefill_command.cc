// understudy prefill: copies a running group's files to a machine that is to join it, so that the
// group has only two copies for as long as it takes to copy what has changed since.
#include "base/estimate.h"
#include "base/report.h"
#include "cli/commands.h"
#include "cli/group_reader.h"
#include "cli/table.h"
#include "replica/process/copy_room.h"
#include "replica/process/lenders.h"
#include "replica/process/state_folder.h"
#include "volume/transfer.h"

namespace understudy::cli {
namespace {

constexpr Duration kDialTimeout = 2s;
constexpr Duration kAnswerTimeout = 20s;
constexpr Duration kProgressInterval = 5s;
// What changes during so short a round takes the new replica no longer to copy.
constexpr Duration kShortRound = 3s;
constexpr int kMostRounds = 10;

struct Options {
  std::string config;
  std::string group;
  std::string state;
  double timeout_s = 120;
};

link::Hello hello_to(const config::Member& replica) {
  return {link::Purpose::kTransfer, replica.group.name, "reader", replica.node().name};
}

std::vector<volume::Lender> peers_of(const Cluster& cluster, const config::Member& source) {
  std::vector<replica::PeerLender> lenders;
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if (slot == source.slot) continue;
    const config::Member peer{source.group, slot};
    lenders.push_back(replica::lender_at(cluster.keys(), peer.node(), hello_to(peer)));
  }
  return {replica::as_one_lender(std::move(lenders))};
}

void copy(const Cluster& cluster, const config::Member& source, volume::Sink& sink,
          const replica::CopyRoom& room) {
  link::Client client(cluster.keys(), source.node().address, hello_to(source), kDialTimeout);
  const Estimate estimate(sink.progress().fetched);
  for (Instant told = Clock::now(); !sink.done();) {
    while (const std::optional<Bytes> request = sink.next_request()) client.send(*request);
    sink.receive(client.receive(kAnswerTimeout));
    if (!sink.done()) room.require(sink.progress().whole);
    if (Clock::now() - told < kProgressInterval) continue;
    told = Clock::now();
    const volume::TransferProgress progress = sink.progress();
    fmt::print(stderr, "Copied {} of at most {}{}\n", format_bytes(progress.fetched),
               format_bytes(progress.whole),
               time_left(estimate.left(progress.fetched, progress.whole)));
  }
}

// The new replica may copy from any of them, and would go back with one whose checkpoint is older.
void freshen_checkpoints(GroupReader& reader, const config::Group& group, Duration timeout) {
  for (const config::Node& node : group.replicas) {
    try {
      reader.latest({.replica = node.name, .timeout = timeout});
    } catch (const Error& error) {
      report_warning("{} has written no fresh checkpoint: {}", node.name, error.what());
    }
  }
}

void prefill(const Options& options) {
  const Cluster cluster(options.config);
  const config::Group& group = cluster.one_group(options.group);
  if (exists(Path(options.state) / "log")) {
    throw Error("a replica has run in {}; name a new folder, or one that only `prefill` has used",
                options.state);
  }
  const replica::StateFolder state(options.state, group.name);
  try {
    config::resolve_server(group);
  } catch (const Error& error) {
    report_warning("a replica here could not start the server yet: {}", error.what());
  }
  const replica::CopyRoom room(state.volume());
  GroupReader reader(options.config, group.name);
  std::optional<volume::Sink> sink;
  for (int round = 1;; ++round) {
    const Slot slot =
        reader.latest({.timeout = seconds(options.timeout_s)}).fetched->origin().replica;
    const Instant began = Clock::now();
    if (!sink || sink->done()) sink.emplace(state.volume());
    sink->get_past_damage(peers_of(cluster, {group, slot}),
                          round > 1 ? volume::OnDamage::kSkip : volume::OnDamage::kThrow);
    try {
      copy(cluster, {group, slot}, *sink, room);
    } catch (const replica::NoRoom&) {
      sink.reset();
      room.give_back();
      throw;
    } catch (const Error& error) {
      if (round >= kMostRounds || !sink->can_go_on()) throw;
      report_warning("{}; going on from there", error.what());
      sink->restart();
      continue;
    }
    fmt::print("Copied {} from {}, up to log entry {}\n", format_bytes(sink->progress().fetched),
               group.replicas.at(slot).name, sink->committed().index);
    std::fflush(stdout);
    if (Clock::now() - began < kShortRound || round >= kMostRounds) break;
  }
  freshen_checkpoints(reader, group, seconds(options.timeout_s));
  fmt::print("A replica that starts in {} now copies only what changes meanwhile.\n",
             options.state);
}

}  // namespace

void add_prefill_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand(
      "prefill", "Copy a group's files to this machine, before it replaces another");
  add_config_option(command, options->config);
  add_group_option(command, options->group, "The group, if there are several");
  command.add_option("--state", options->state, "The state folder that the new replica will have")
      ->type_name("DIR")
      ->required();
  add_timeout_option(command, options->timeout_s, "How long to wait for a fresh checkpoint");
  command.callback([options] { prefill(*options); });
}

}  // namespace understudy::cli
