// All that a replica's core needs of the world, as four interfaces. The replica process and the
// simulator each provide them. No call blocks, and none calls back into the core.
#pragma once

#include <array>
#include <string>
#include <utility>
#include <vector>

#include "base/destinations.h"
#include "base/error.h"
#include "link/gateway/protocol.h"
#include "link/transport/delivery.h"
#include "log/protocol/options.h"
#include "log/requests.h"
#include "replica/group/messages.h"
#include "runtime/channel/job_protocol.h"
#include "runtime/channel/protocol.h"

namespace understudy::replica {

struct Settings {
  Slot slot = 0;
  std::array<std::string, kReplicas> names;
  DualAddress virtual_address;
  Destinations outbound;
  std::vector<GatewaySetting> gateways;
  uint64_t log_size = kGiB;
  uint64_t log_window = log::Options().window_bytes;
  uint64_t burst_bytes = log::Options().burst_bytes;
  uint64_t volume_limit = 0;
  Slot first_primary = 0;  // Who leads a new group, so that primaries spread over the machines.
  runtime::CpuProfile cpu;
  uint64_t volume_room = UINT64_MAX;  // How many bytes of files this replica's disk can take.
  uint64_t machine = 0;               // Equal on replicas that run on one kernel.
  uint64_t disk = 0;                  // The device of the state folder.
  Duration computation_limit = runtime::kJobGrace;
  OutageSettings outages;
  bool polls = false;
  runtime::ProgramId installed;  // The runtime that came with this replica.
  HolderId holder = 0;
  Places listed;  // As in the file. The seats may differ.
};

enum class Severity : uint8_t { kInfo, kWarning, kError };

class Links {
 public:
  virtual ~Links() = default;

  // Messages on a link that is down are lost.
  virtual void send_to_peer(Slot peer, log::Channel channel, const PeerMessage& message) = 0;
  // Core::probe_answered() follows, unless the kernel of that machine is silent.
  virtual void probe(Slot peer) = 0;
  // Breaks it, so that nothing waits behind what is on its way.
  virtual void clear_data_link(Slot peer) = 0;
  virtual void send_grant(Route gateway, const link::Grant& grant) = 0;
  virtual void send_outbound(Route gateway, const link::Outbound& outbound) = 0;
  virtual size_t queued_for(Route gateway) const = 0;
  virtual link::Delivery delivery_to(Route gateway) const = 0;
  virtual void send_trial(Route gateway, const link::Trial& trial) = 0;
  // While paused, few further Inbound batches arrive.
  virtual void pause_intake(bool paused) = 0;
  // To whoever runs that job through this replica.
  virtual void send_to_caller(const runtime::FromJob& reply) = 0;
};

// What the checkpoints hold of a block that the runtime has found unsound.
struct BlockFinding {
  volume::BlockName block;
  // Some checkpoint has it sound, or has not got it and so may be rid of the damage.
  bool is_curable = false;
  std::array<bool, kReplicas> is_damaged_at{};
};

// The log's disk and the committed checkpoint.
class Storage {
 public:
  virtual ~Storage() = default;

  virtual void ask_disk(log::DiskRequest request) = 0;
  // By how many bytes the log may outgrow `log_size` at present.
  virtual uint64_t spare_log_room() const = 0;
  // The same if the alternative is to stall, whatever the configuration says.
  virtual uint64_t utmost_log_room() const = 0;

  // For how long the state folder has taken no write, if the log is elsewhere and cannot show that.
  virtual Duration folder_wait(Instant) const { return {}; }

  // The note of the checkpoint on disk. Nothing if there is none, or it is known to be damaged.
  virtual std::optional<CheckpointNote> stored_checkpoint() = 0;
  // Replaces the committed checkpoint with that peer's, once it has one at or after that entry.
  // Exactly one Core::transfer_ended() follows, even if it is stopped. Core::copy_is_staged() may
  // come first, and then it ends with that checkpoint or with none.
  virtual void fetch_checkpoint(Slot peer, Index at_least) = 0;
  virtual void stop_fetching_checkpoint() {}
  // Of that copy, if it keeps its pace.
  virtual std::optional<Duration> time_left_to_copy() const { return std::nullopt; }
  // Whether the last copy found no room beside the committed checkpoint, and would fit in its
  // place.
  virtual bool lacks_room_for_both() const { return false; }
  // Has the next copy first check that the peers lack no block which the committed checkpoint has.
  virtual void vet_checkpoint() {}
  // Whether the copy that has just ended found that, and then still had no room.
  virtual bool checkpoint_is_dispensable() const { return false; }
  // Has the next copy delete the committed checkpoint first.
  virtual void give_up_checkpoint() {}
  // Fetches the memory image of that peer's checkpoint, if its files have that hash, for a runtime
  // that has cut only its files. Exactly one Core::image_fetched() follows, even if it is stopped.
  virtual void fetch_image(Slot peer, uint64_t files_hash) = 0;
  virtual void stop_fetching_image() = 0;
  // Tries to make the damaged checkpoint on disk whole, with single blocks from the peers. False if
  // there is no such checkpoint; otherwise exactly one Core::transfer_ended() follows.
  virtual bool mend_checkpoint() = 0;
  // Looks in this replica's checkpoint, and then in those of the peers that are in touch. Exactly
  // one Core::blocks_examined() follows.
  // With `everywhere`, it also looks for those that have moved, which is slow.
  virtual void examine_blocks(std::vector<volume::BlockName> blocks, bool everywhere) = 0;
  // Waits for no more peers. The findings follow all the same.
  virtual void stop_examining() {}
  // One of this replica's, which a commit should leave readable.
  virtual std::vector<Index> checkpoints_being_copied() const = 0;
};

// Of a replica's processes in a row. See Probation.
struct UnexplainedEnds {
  int32_t count = 0;
  Death last;
  // Of the server's growth near those ends: the least at which one came, and the most that a
  // process outlived.
  uint64_t least_deadly = UINT64_MAX;
  uint64_t most_outlived = 0;

  bool operator==(const UnexplainedEnds&) const = default;
};

// What a replica's next process is to believe, should this one be killed along with its runtime.
struct Testament {
  GroupId group = 0;
  std::vector<Death> deaths;
  UnexplainedEnds ends;

  bool operator==(const Testament&) const = default;
};

// The process that runs the server.
class Runtime {
 public:
  virtual ~Runtime() = default;

  // Starts from the committed checkpoint. Outcomes go to Core::runtime_said(), and none follows
  // stop_runtime(). The server's memory is not needed if the first entry kills it.
  virtual void start_runtime(const runtime::ProgramId& program, bool with_memory) = 0;
  // The same from the staged copy. It must make no cut until the second says that it is committed.
  virtual void start_runtime_ahead(const runtime::ProgramId&) {}
  virtual void end_head_start() {}
  virtual void stop_runtime() = 0;
  // Whether the stopped runtime may still write. Nothing else may use the checkpoint until then.
  virtual bool runtime_lingers() const = 0;
  virtual void command(const runtime::Command& command) = 0;
  virtual void abandon(uint64_t after_calls) = 0;
  // Has server_use() count shared memory for its users, which is slow, from the next entry on.
  virtual void set_seeks_largest(bool seeks) = 0;
  // Their writes then leave the disk no time to rest.
  virtual void hurry_checkpoints(bool hurries) = 0;
  // CheckpointWritten still follows, and says whether it was in time.
  virtual void give_up_cut(Index) {}
  virtual uint64_t server_calls() const = 0;
  // Whether all of the server waits for a read of its files.
  virtual bool server_reads_disk() const = 0;
  // How long clients' input has lately waited for its turn.
  virtual Duration wait_for_turn() const = 0;
  // It means something only while the server is silent.
  virtual runtime::Standstill standstill() const = 0;
  virtual const runtime::ProposedPoints& proposed_points() const = 0;
  virtual runtime::ServerUse server_use() const = 0;
  // The second says by how many bytes the server has grown since the first, or zero if this runtime
  // has had no such mark. The first is slow if the server has many processes.
  virtual void mark_server_size() = 0;
  virtual uint64_t server_growth() = 0;
  // Each replaces the last. It may be lost, but only with the kernel if it is left `at_once`.
  virtual void leave_testament(const Testament& testament, bool at_once) = 0;
  virtual Testament inherited_testament() const = 0;
};

// The machine, and its operator.
class Host {
 public:
  virtual ~Host() = default;

  virtual HostRoom host_room() const = 0;
  // See MemoryAccount::granted().
  virtual uint64_t granted_memory() const = 0;
  // At this very moment, with swap.
  virtual uint64_t free_memory() const = 0;
  // The answer goes to Core::host_answered().
  virtual void ask_host(const runtime::HostRequest& request) = 0;
  virtual bool waits_for_network(const runtime::HostRequest& request) const = 0;
  // Throws an Error if the server cannot be run as configured.
  virtual ServerSpec describe_server() = 0;
  // What that would have thrown a moment ago. Empty if nothing.
  virtual std::string_view server_obstacle() const { return {}; }
  virtual NewFolders new_folders() const { return {}; }
  // That of Settings::installed. Throws an Error if it can no longer be read.
  virtual Bytes installed_program() = 0;
  virtual uint64_t random() = 0;
  virtual Duration real_time() const = 0;
  // The processor time that the replica's own thread has had.
  virtual Duration time_worked() const = 0;
  // How long it has waited for one.
  virtual Duration time_waited() const { return {}; }
  virtual void report(Severity severity, const std::string& message) = 0;
};

struct Environment {
  Links& links;
  Storage& storage;
  Runtime& runtime;
  Host& host;
};

}  // namespace understudy::replica
