// The manifest: the one small file that says what the committed checkpoint is. Replacing it is the
// commit. Beside it, a marker file remembers that damage was found.
#pragma once

#include <array>
#include <map>
#include <optional>

#include "base/codec.h"
#include "base/position.h"
#include "volume/block.h"
#include "volume/disk.h"
#include "volume/space.h"

namespace understudy::volume {

// Covers the manifest, the block files and the file system within them. Format 2 added the eras of
// file times and the manifest's padding, and format 3 blank blocks and layers. Each reads the
// earlier ones as they are.
inline constexpr uint32_t kFormatVersion = 3;
inline constexpr uint32_t kOldestFormatVersion = 1;

inline constexpr const char* kManifestFile = "manifest";

// A checkpoint has two stores, so that the server can change one while the other is written.
enum Part : uint8_t { kFiles, kAttachments };
inline constexpr std::array kParts = {kFiles, kAttachments};

template <class T>
using PerPart = std::array<T, kParts.size()>;

// What a transfer reproduces.
struct Checkpoint {
  uint64_t seed = 0;  // Of every hash. Random, so that clients cannot prepare colliding blocks.
  Index index = 0;
  Bytes note;
  Bytes file_system;
  std::map<uint32_t, uint64_t> attachment_sizes;
  PerPart<Pointer> roots;

  // Tells one of a folder's checkpoints from another.
  uint64_t identity() const;
  // Equal on replicas that have the same files at the same entry, wherever they store them.
  uint64_t files_hash() const;
};

// See used_map.h.
struct Layer {
  uint32_t number = 0;  // In its file's name.
  uint64_t runs = 0;
  uint64_t bytes = 0;
  uint64_t hash = 0;
};

struct Layers {
  std::vector<Layer> each;  // The largest first.
  uint64_t blocks = 0;      // That the files use.
};

struct Manifest {
  Checkpoint checkpoint;
  PerPart<Bitmap::Runs> used;  // Whole, unless there are layers.
  Since<3, uint64_t> blanks;   // Of the files.
  Since<3, Layers> layers;

  void fields(auto& archive) { archive(checkpoint, used, blanks, layers); }
};

bool is_valid_root(const Pointer& root);

// Nothing if the folder has none. Throws Damaged if it is unreadable, and Error if it is of another
// version.
std::optional<Manifest> load_manifest(const Folder& folder);
Manifest require_manifest(const Folder& folder);
// For replacing a checkpoint: blank if there is no sound one whose blocks must be kept meanwhile.
Manifest manifest_or_blank(const Folder& folder);
void save_manifest(const Folder& folder, const Manifest& manifest);
// Writes it again as it is. Safe beside a runtime.
void refresh_manifest(const Folder& folder);
// Likewise, but only if one of its two copies is damaged, and then with a warning.
void mend_manifest(const Folder& folder);

// What a transfer has fetched into a folder that has no checkpoint. It is no checkpoint either, and
// must be forgotten before anything else writes there. Blank if there is none, or it is damaged.
Manifest load_unfinished(const Folder& folder);
void save_unfinished(const Folder& folder, const Manifest& manifest);
void forget_unfinished(const Folder& folder);
bool has_manifest(const Folder& folder);
void forget_checkpoint(const Folder& folder);

void mark_damage(const Folder& folder, const std::string& what);
// Marks it, and throws Damaged.
[[noreturn]] void report_damage(const Folder& folder, const std::string& what);
std::optional<std::string> known_damage(const Folder& folder);
void forget_damage(const Folder& folder);

}  // namespace understudy::volume
