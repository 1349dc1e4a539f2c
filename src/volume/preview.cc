#include "volume/preview.h"

namespace understudy::volume {
namespace {

constexpr const char* kPreviewFile = "preview";

}  // namespace

void save_preview(const Folder& folder, const Offer& preview) {
  folder->replace(kPreviewFile, encode(preview));
}

std::optional<Offer> load_preview(const Folder& folder) try {
  const std::optional<Bytes> file = folder->load(kPreviewFile);
  if (!file) return std::nullopt;
  auto preview = decode_transfer<Offer>(*file);
  if (!preview.is_preview || preview.identity != preview.checkpoint.identity()) return std::nullopt;
  return preview;
} catch (const Error&) {
  return std::nullopt;  // The commit may also have just removed it.
}

void forget_preview(const Folder& folder) {
  folder->remove(kPreviewFile);
}

}  // namespace understudy::volume
