// What each user and each folder with a quota holds, and may hold. The file system keeps it.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "volume/earmark.h"
#include "volume/inode_record.h"

namespace understudy::volume {

struct Amount {
  uint64_t blocks = 0;
  uint64_t files = 0;

  void fields(auto& archive) { archive(blocks, files); }
  bool operator==(const Amount&) const = default;
};

inline constexpr Amount kUnlimited{UINT64_MAX, UINT64_MAX};

// Of each measure, or zero.
Amount excess(Amount amount, Amount over);

struct Quota {
  Amount used;
  Amount limit = kUnlimited;

  // Even an empty file takes room, for its inode and its name. So unless files have a limit of
  // their own, each block allows one.
  Amount most() const {
    return {limit.blocks, limit.files != kUnlimited.files ? limit.files : limit.blocks};
  }
  Amount room() const { return excess(most(), used); }
  bool operator==(const Quota&) const = default;
};

struct Quotas {
  static constexpr Inode kEverything = 0;

  struct Folder {
    Quota quota;       // With the folders inside it.
    Inode outer = 0;   // The nearest one around it.
    std::string path;  // When it was last looked at.
  };

  bool are_used() const {
    return !folders.empty() || !users.empty() || !user_limits.empty() || each_user != kUnlimited;
  }
  Quota of_user(uint32_t uid, Amount grace = {}) const;
  // For blocks and for files, that of the user and the folders which has the least room.
  // The user's limit is taken to be higher by `grace`.
  Quota tightest(uint32_t uid, Inode folder, Amount grace = {}) const;
  // Whether the user, or any of the folders, has more blocks than it may.
  bool is_exceeded(uint32_t uid, Inode folder) const;
  // Whether the folders that hold `to`, and not `from`, have the room.
  bool admits_move(Amount amount, Inode from, Inode to) const;
  Inode nearest_with_limit(Inode folder) const;
  bool is_within(Inode folder, Inode outer) const;
  std::vector<Inode> all_around(Inode folder) const;  // With itself.

  void count(uint32_t uid, Inode folder, Amount amount, int sign);
  void count(const Earmark& earmark, int sign) {
    count(earmark.uid, earmark.folder, {.blocks = earmark.blocks_in_quotas()}, sign);
  }
  void follow(const InodeRecord& before, const InodeRecord& after);
  void set_outer(Inode folder, Inode outer);
  void forget(Inode directory);

  std::map<Inode, Folder> folders;
  std::map<uint32_t, Amount> users;
  std::map<uint32_t, Amount> user_limits;
  Amount each_user = kUnlimited;  // But for root, and those with limits of their own.
  // Directories whose children may still count for another folder, from that offset on.
  // With kEverything among them, so may those of each directory below them.
  std::map<Inode, uint64_t> uncounted;
};

Amount amount_of(const InodeRecord& record);

}  // namespace understudy::volume
