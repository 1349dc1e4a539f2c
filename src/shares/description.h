// A namespace's file as plain data, and the servers' settings that follow from it.
// docs/namespace.md describes every key.
#pragma once

#include <string>
#include <vector>

#include "base/files.h"

namespace understudy::shares {

enum class Protocol : uint8_t { kSmb, kNfs };

// At the top of an NFS share. It holds a referral to each other group.
inline constexpr std::string_view kReferrals = ".groups";
// Ganesha writes it as it starts.
inline constexpr std::string_view kGaneshasPidFile = "/run/ganesha.pid";

struct Member {
  std::string group;
  std::string address;  // Needed only to create the group.
  std::string host;     // What links call it. Empty: its virtual address.
  std::string files;
  std::string state;
  std::vector<std::string> folders;  // Where they are first made. The groups know where they are.
};

struct Description {
  Protocol protocol{};
  std::string share;
  std::string accounts;  // The group whose Samba accounts the others get, without a domain.
  std::string realm;
  std::string workgroup;
  std::vector<std::string> clients;  // Of NFS.
  std::string server_settings;
  std::string share_settings;
  std::vector<Member> members;  // By name, which is the order in which locks are taken.

  // Throws an Error that suggests the nearest name.
  const Member& member(std::string_view group) const;
};

// Throws an Error that names the line, the cause and the fix.
Description parse_description(std::string_view text, const Path& file);

// Why a link cannot have that name. Empty if it can.
std::string fault_in_name(std::string_view folder);
// The same for any two names that the protocol's clients cannot tell apart.
std::string folded(Protocol protocol, std::string name);

// Samba's or Ganesha's configuration, and its name in the member's `state` folder. The first
// throws if the operator's lines would replace one that the namespace depends on.
std::string settings_of(const Description& description, const Member& member);
std::string name_of_settings(Protocol protocol);
// A module of the operator's that keeps part of a file outside it, or nothing.
std::string module_that_cannot_move(const Description& description);
// The lines of the group's table in the cluster's file, but for its host name.
std::vector<std::string> group_settings_of(const Description& description, const Member& member);

}  // namespace understudy::shares
