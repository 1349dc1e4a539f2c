// The stored map of a store's used blocks, kept so that a commit writes what has changed, not all.
//
// The files' map is the exclusive or of some *layers*, each a file, and of the runs in the
// manifest. When those runs grow long they become a layer, which swallows the layers that are not
// much larger than it. So there are few, and a small store has none.
#pragma once

#include "volume/manifest.h"

namespace understudy::volume {

// Reads no layer.
uint64_t count_used(const Manifest& manifest, Part part);
// Nothing if a layer is damaged, or has gone with a later commit.
std::optional<Bitmap::Runs> load_used(const Folder& folder, const Manifest& manifest, Part part);
// Or, in that case, all of the store's file.
Bitmap::Runs load_maybe_used(const Folder& folder, const Manifest& manifest, Part part);
Bitmap::Runs all_present(const Folder& folder, Part part);
// What must stay readable until a new checkpoint is committed: the old one, or an unfinished copy.
// If a layer is damaged, that is all of the file, and the folder is marked, so that it is
// recounted.
Manifest manifest_to_replace(const Folder& folder);
// Whether that stands for a manifest which could not be read. It may yet come back, so any block
// may be in use.
bool is_unknown(const Folder& folder, const Manifest& to_replace);
// Writes each layer again as it is, safely beside a runtime. Throws Damaged if one is lost.
void refresh_layers(const Folder& folder);
std::string describe_lost_layer(const Folder& folder);

// For the writer of a folder.
class UsedMap {
 public:
  UsedMap(Folder folder, const Manifest& manifest, std::shared_ptr<const Bitmap> used);

  // Gives `manifest` this map of the files, and then calls `save`.
  void commit(std::shared_ptr<const Bitmap> used, Manifest& manifest,
              const std::function<void()>& save);

 private:
  void add_layer(const Bitmap& used, Bitmap::Runs runs, std::vector<Layer>& layers);

  Folder folder_;
  std::vector<Layer> layers_;
  Bitmap::Runs rest_;
  std::shared_ptr<const Bitmap> used_;
  std::vector<uint32_t> taken_;  // Numbers that the manifest on the disk may name.
};

}  // namespace understudy::volume
