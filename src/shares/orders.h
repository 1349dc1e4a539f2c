// What `understudy namespace` has its agent do inside a group. The agent decides nothing: README.md
// has the steps that these make up.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/codec.h"
#include "base/file_time.h"
#include "shares/description.h"

namespace understudy::shares {

inline constexpr const char* kAgentProgram = "understudy-folders";
// The agent's first argument. Raise it with any change to this file.
inline constexpr const char* kOrdersVersion = "2";

// In a group's `state` folder. An arrival is a folder's copy, with the first of these as its top.
inline constexpr const char* kWorkFolder = "namespace";
inline constexpr const char* kArrivals = "arriving";
inline constexpr const char* kArrivingTree = "tree";
inline constexpr const char* kArrivingLinks = "links";  // Files that have several names, by number.
// A copy leaves this part of the volume, and of the share's quota, to the group's own users.
inline constexpr uint64_t kPartLeftFree = 16;

// Where a closed folder is bound.
struct Departure {
  std::string group;
  uint64_t arrival = 0;  // The inode of the copy's top there.
};

// One name at the top of a group's `files`.
struct Item {
  enum class Kind : uint8_t { kFolder, kLink, kOther };

  Kind kind = Kind::kOther;
  uint64_t inode = 0;
  std::string host;                    // That a link leads to.
  bool names_the_share = false;        // By its present name.
  std::optional<Departure> departure;  // Of a folder, exactly while it is closed.
};

// What the folders around a namespace's folder add to its own rights, in words for the operator.
struct Guards {
  std::string passage;  // Empty if everyone may pass.
  std::string writing;  // At the top of the share. Empty if only root may.
};

struct Shelf {
  std::map<std::string, Item> items;
  std::map<std::string, uint64_t> arrivals;  // The inodes of their tops.
  bool can_close = false;                    // Runtimes before 0.7.0 cannot.
  Guards guards;
  // The inodes of the folders whose quotas a copy comes under only when it has arrived.
  std::vector<uint64_t> around;
};

// ---- Questions. Each gets a Reply, once all orders before it have been carried out.

struct Begin {
  Protocol protocol{};
  std::string share;
  std::string files;
  std::string state;
};
// Held until the agent ends, or Unlock. The value says whether it was had in time.
struct Lock {
  std::string name;
  Duration patience{};
};
struct Unlock {
  std::string name;
};
struct Survey {};  // A Shelf.
// Whether a copy may take more of the volume.
struct HasRoom {};
// Its output, as Bytes.
struct RunScript {
  std::string script;
};
// Whether the file had another content. `name` lies in the `state` folder.
struct PutFile {
  std::string name;
  Bytes content;
};
struct MakeFolder {
  std::string folder;
};
// It never replaces anything but a link. Without a host, the link is removed.
struct PutLink {
  std::string folder;
  std::string host;
};
// Makes an empty arrival, and returns the inode of its top.
struct StartArrival {
  std::string folder;
};
// The one step at which a folder changes its group.
struct Arrive {
  std::string folder;
};
// It waits a little for saves to end and for NFS locks to go, and ends Samba's sessions that use
// the folder. It returns how many saves it has cut short.
struct Close {
  std::string folder;
  Departure departure;
};
struct Reopen {
  std::string folder;
};
// Takes from the arrival's files the names that only the copy needed.
struct FinishArrival {
  std::string folder;
};
// Replaces the closed folder by a link. It returns how many more saves that has cut short.
struct Leave {
  std::string folder;
  std::string host;
};
// Deletes the folder's arrival, and what is left of it since it has gone.
struct Sweep {
  std::string folder;
};
// Makes what NFS links to that host lead through, after which they take no more room.
struct MakeReferral {
  std::string host;
};
// It waits for NFS locks as Close does. False if the runtime cannot see them.
struct AwaitLocks {
  std::string folder;
};

// ---- Steps of a copy. Paths start from the agent's present folder. They get no Reply: after a
// failure all are passed over, until the next question's Reply has told of it.

struct Enter {
  std::string path;
};
struct Remove {
  std::string path;
};
struct Make {
  std::string path;
  uint32_t type = 0;
  uint64_t device = 0;
  std::string target;
};
struct HardLink {
  std::string path;
  std::string original;
};
struct Resize {
  std::string path;
  uint64_t size = 0;
};
struct Erase {
  std::string path;
  uint64_t offset = 0;
  uint64_t length = 0;
};
struct Write {
  std::string path;
  uint64_t offset = 0;
  Bytes bytes;
};
// The file has exactly these afterwards, whatever it has inherited.
struct Describe {
  std::string path;
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  FileTime accessed;
  FileTime modified;
  std::map<std::string, Bytes, std::less<>> xattrs;
};

using Question = std::variant<Begin, Lock, Unlock, Survey, HasRoom, RunScript, PutFile, MakeFolder,
                              PutLink, StartArrival, Arrive, Close, Reopen, FinishArrival, Leave,
                              Sweep, MakeReferral, AwaitLocks>;
using Step = std::variant<Enter, Remove, Make, HardLink, Resize, Erase, Write, Describe>;
using Order = std::variant<Question, Step>;

struct Reply {
  std::string failure;
  Bytes value;
};

// Each message is its length and its encoding. These throw if the stream fails.
void write_message(FILE* stream, ByteView message);
// Nothing once the stream has ended, even amid a message.
std::optional<Bytes> read_message(FILE* stream);

}  // namespace understudy::shares
