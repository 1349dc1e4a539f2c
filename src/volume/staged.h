// A copy that a sink has whole, and has yet to sync and commit. A runtime may open it meanwhile, so
// that a replay need not wait for the disk. Nothing else reads it, and it means nothing once that
// sink is gone: the manifest still names the old checkpoint, whose blocks both writers leave alone.
#pragma once

#include "volume/manifest.h"

namespace understudy::volume {

struct Staged {
  Manifest manifest;               // Without layers.
  PerPart<Bitmap::Runs> replaced;  // The blocks of what the folder falls back to.

  void fields(auto& archive) { archive(manifest, replaced); }
};

void save_staged(const Folder& folder, const Staged& staged);
// Nothing once it has been committed. Throws an Error if it is damaged.
std::optional<Staged> load_staged(const Folder& folder);
bool has_staged(const Folder& folder);
void forget_staged(const Folder& folder);

}  // namespace understudy::volume
