// The folder of a far copy: a volume with rounds, and the file `mirror`, which names its group.
#pragma once

#include "base/files.h"
#include "volume/far_copy.h"

namespace understudy::cli {

bool is_mirror_folder(const Path& state);
// These two throw unless it is one.
std::string mirrored_group(const Path& state);
volume::Rounds rounds_in(const Path& state);

// Such as "2027-01-10 05:20:00 UTC".
std::string describe_time(Duration since_1970);

// A sentence for each round that cannot be read, and one for all that have damaged blocks.
std::vector<std::string> describe_damage(const volume::Rounds& rounds,
                                         const volume::Findings& findings);

// For its one writer: a mirror, or a promotion.
class MirrorFolder {
 public:
  // Makes one of a folder that is new or empty. If it `adopts`, also of a stopped replica's, whose
  // log it deletes, and whose blocks spare the first round.
  MirrorFolder(Path state, const std::string& group, bool adopts = false);

  Path volume() const { return state_ / "volume"; }
  volume::FarCopy& copy() { return copy_; }
  volume::Rounds& rounds() { return copy_.rounds(); }

  // Sets aside the room that a promotion needs, or throws.
  void keep_room() const;
  // For the next mirror in this folder too. Returns the last ones, if there are none.
  std::vector<std::string> remember_rules(const std::vector<std::string>& rules) const;

  // Drops the rounds that no rule keeps, unless they are being read.
  void thin(std::span<const volume::Keeping> rules);
  // Makes it the state folder of a new group's founder, from that round or else from the last
  // transfer. If that is cut short, it is still a far copy, with all its rounds.
  void promote(const std::optional<volume::Round>& round, bool is_placed);

 private:
  Path state_;
  Fd lock_;
  volume::FarCopy copy_;
};

// A round that stays whole for as long as this lives, even beside a running mirror.
class HeldRound {
 public:
  // Zero for the latest.
  HeldRound(const Path& state, uint64_t number);

  const volume::Round& round() const { return round_; }
  const volume::Folder& view() const { return *view_; }

 private:
  Fd hold_;
  volume::Round round_;
  std::optional<volume::Folder> view_;
};

// Zero for the latest. Throws if there is none.
volume::Round find_round(const volume::Rounds& rounds, uint64_t number);

}  // namespace understudy::cli
