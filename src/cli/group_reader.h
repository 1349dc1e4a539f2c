// Reads a running group's files in place, for `export` and `mount`. It finds a replica that can
// vouch for a checkpoint, and has that replica keep it for as long as its files are in use.
#pragma once

#include <thread>

#include "cli/cluster.h"
#include "link/transport/client.h"
#include "view/version.h"

namespace understudy::cli {

class GroupReader : private volume::Sources {
 public:
  struct Wish {
    std::string replica;  // Empty: a backup.
    bool checkpoint_only = false;
    bool with_folders = false;  // Fills in `data` and `above`.
    Duration timeout{};
    Duration patience = Cluster::kAnswerTimeout;  // With a replica that may be down.
  };

  using Open = std::function<std::shared_ptr<const Cluster>()>;

  GroupReader(const std::string& config_file, const std::string& group);
  GroupReader(Open open, const std::string& group);

  // Has every write that was acknowledged before the call. The files must not outlive this
  // object, and is the last one again if the files have not changed.
  view::Vouched latest(const Wish& wish);
  // Makes latest() give up soon, now and from now on. Any thread may call it.
  void cancel() { is_cancelled_ = true; }

 private:
  struct Held {
    std::weak_ptr<volume::FetchedFiles> fetched;
    uint64_t reads = 0;
    Instant last_read;
  };

  // How far a view has been told of changes.
  struct Heard {
    GroupId group = 0;
    Epoch epoch = 0;
    Index entry = 0;
  };

  void send(Slot replica, ByteView request) override;
  Bytes receive(Slot replica) override;
  void hang_up(Slot replica) override;

  std::shared_ptr<const Cluster> cluster();
  view::Vouched attempt(const Wish& wish, Instant deadline, Instant& progress);
  std::optional<std::vector<volume::Inode>> changes_since(Heard& heard);
  std::shared_ptr<volume::FetchedFiles> hold_latest(Slot replica);
  bool is_still_held(Slot replica, Index checkpoint, uint64_t hang_ups);
  std::vector<Index> held_at(Slot replica);
  void keep_holding(const std::stop_token& stop);

  const Open open_;
  std::string group_;
  std::atomic<bool> is_cancelled_ = false;
  std::mutex cluster_mutex_;
  std::shared_ptr<const Cluster> cluster_;
  std::string complaint_;
  std::array<std::unique_ptr<link::Client>, kReplicas> links_;
  std::array<std::atomic<uint64_t>, kReplicas> hang_ups_{};
  volume::Fetcher fetcher_{*this};
  std::mutex held_mutex_;  // Also keeps what the replicas are told in order.
  std::vector<Held> held_;
  std::jthread holder_;
};

}  // namespace understudy::cli
