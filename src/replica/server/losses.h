// Finds out whether a block that is unsound here is lost, which is when all three replicas have
// said that they lack it. While one is silent, whatever needs the block waits.
//
// If the loader found it, the primary logs the loss with the end of that load. If the server did,
// it waits in mid-entry, and the Coroner logs a Kill that reaches back. See journal/lost-blocks.md.
#pragma once

#include <map>

#include "replica/group/view.h"
#include "replica/server/loads.h"

namespace understudy::replica {

class Losses {
 public:
  Losses(const GroupView& group, const Environment& environment)
      : group_(group),
        storage_(environment.storage),
        runtime_(environment.runtime),
        host_(environment.host) {}

  void runtime_said(const runtime::Unsound& unsound, Loads& loads);
  void runtime_stopped();
  void examined(std::vector<BlockFinding> findings) { findings_ = std::move(findings); }
  // While a runtime runs.
  void turn(Loads& loads, Instant now);

  // A lost block that all of the server waits for.
  struct Obstacle {
    volume::BlockName block;
    Instant since;
  };
  const std::optional<Obstacle>& obstacle() const { return obstacle_; }

 private:
  enum class Fate : uint8_t { kUnknown, kCurable, kLost };
  using Fates = std::map<volume::BlockName, Fate>;

  static Fate fate_of(const BlockFinding& finding);
  void conclude(Fates fates, Loads& loads, Instant now);
  // False if it must wait for another finding.
  bool settle(const runtime::Unsound& report, Fates& fates, Loads& loads, Instant now);

  GroupView group_;
  Storage& storage_;
  Runtime& runtime_;
  Host& host_;
  std::vector<runtime::Unsound> unsettled_;
  std::vector<volume::BlockName> logged_;
  std::optional<Obstacle> obstacle_;
  bool is_examining_ = false;
  Instant began_;
  std::optional<std::vector<BlockFinding>> findings_;
  Instant next_try_;
  Instant next_look_;  // For those that are logged.
  bool has_warned_ = false;
};

}  // namespace understudy::replica
