// What is known of a far copy besides its rounds: which blocks are damaged, and when all were last
// checked. Every call blocks.
#pragma once

#include "volume/reader.h"
#include "volume/rounds.h"

namespace understudy::volume {

struct Findings {
  // If the file is missing or damaged, nothing has been checked.
  static Findings of(const Folder& folder);
  static void forget(const Folder& folder);
  void save(const Folder& folder) const;

  bool is_checked() const { return checked_at != 0ns; }
  void note(std::span<const Located> blocks);
  std::vector<Located> damage_in(const Rounds& rounds, const Round& round) const;
  // Reads those again, and all of the round if the folder has never been checked. If the other
  // rounds are to go, it also reads whatever one of them has in another version.
  std::vector<Located> find_damage_in(const Rounds& rounds, const Round& round) const;

  Round newest;                  // That was ever begun, for when its manifest cannot be read.
  Duration checked_at{};         // The real time at which a pass over all rounds last ended.
  uint64_t unchecked_below = 0;  // The pass has yet to see the rounds with lower numbers.
  std::vector<Located> damaged;
};

// The paths of the files and folders that those blocks belong to, as far as they can be found.
std::vector<std::string> paths_with(const Folder& folder, std::span<const Located> blocks);

}  // namespace understudy::volume
