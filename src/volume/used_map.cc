#include "volume/used_map.h"

#include <algorithm>

#include "base/hash.h"
#include "volume/block_file.h"

namespace understudy::volume {
namespace {

constexpr size_t kMostRunsInManifest = 16384;
constexpr size_t kLayerRatio = 2;

std::string name_of(uint32_t number) {
  return fmt::format("used.{}", number);
}

std::optional<Bytes> load_body(const Folder& folder, const Layer& layer) {
  const Bytes file = folder->load(name_of(layer.number)).value_or(Bytes());
  if (file.size() < layer.bytes) return std::nullopt;
  for (const ByteView copy :
       {ByteView(file).first(layer.bytes), ByteView(file).last(layer.bytes)}) {
    if (hash_of(copy) == layer.hash) return copy_of(copy);
  }
  return std::nullopt;
}

// Twice, in different blocks.
void save_body(const Folder& folder, const Layer& layer, ByteView body) {
  Bytes file = copy_of(body);
  file.resize(blocks_for(body.size()) * kBlockSize);
  append(file, body);
  folder->replace(name_of(layer.number), file);
}

bool apply(const Folder& folder, const Layer& layer, Bitmap::Runs& runs) {
  const std::optional<Bytes> body = load_body(folder, layer);
  if (body) runs = Bitmap::exclusive_or(runs, decode<Bitmap::Runs>(*body));
  return body.has_value();
}

bool is_blank(const Manifest& manifest) {
  return manifest.checkpoint.identity() == Checkpoint().identity();
}

}  // namespace

uint64_t count_used(const Manifest& manifest, Part part) {
  const Layers& layers = manifest.layers.value;
  return part == kFiles && !layers.each.empty() ? layers.blocks
                                                : Bitmap(manifest.used[part]).count();
}

std::optional<Bitmap::Runs> load_used(const Folder& folder, const Manifest& manifest, Part part) {
  Bitmap::Runs runs = manifest.used[part];
  const std::vector<Layer>& layers = manifest.layers.value.each;
  for (size_t i = part == kFiles ? layers.size() : 0; i-- > 0;) {
    if (!apply(folder, layers[i], runs)) return std::nullopt;
  }
  return runs;
}

Bitmap::Runs load_maybe_used(const Folder& folder, const Manifest& manifest, Part part) {
  if (auto runs = load_used(folder, manifest, part)) return std::move(*runs);
  return all_present(folder, part);
}

Bitmap::Runs all_present(const Folder& folder, Part part) {
  const uint64_t end = blocks_for(BlockFile(folder, part, Access::kRead).disk_file().size());
  return {1, static_cast<uint32_t>(std::max<uint64_t>(end, 1) - 1)};
}

Manifest manifest_to_replace(const Folder& folder) {
  Manifest manifest = has_manifest(folder) ? manifest_or_blank(folder) : load_unfinished(folder);
  // A copy that could not be read must not come back, once its blocks have been written over.
  if (is_blank(manifest)) forget_unfinished(folder);
  if (load_used(folder, manifest, kFiles)) return manifest;
  mark_damage(folder, describe_lost_layer(folder));
  if (known_damage(folder) != describe_lost_layer(folder)) {
    throw Damaged("{}", describe_lost_layer(folder));
  }
  manifest.used[kFiles] = load_maybe_used(folder, manifest, kFiles);
  manifest.layers = {};
  return manifest;
}

bool is_unknown(const Folder& folder, const Manifest& to_replace) {
  return is_blank(to_replace) && has_manifest(folder);
}

void refresh_layers(const Folder& folder) {
  folder->exclusively([&] {
    const Manifest manifest = require_manifest(folder);
    for (const Layer& layer : manifest.layers.value.each) {
      const std::optional<Bytes> body = load_body(folder, layer);
      if (!body) throw Damaged("{}", describe_lost_layer(folder));
      save_body(folder, layer, *body);
    }
  });
}

std::string describe_lost_layer(const Folder& folder) {
  return fmt::format("the map of used blocks in {} fails its checksum", folder->name());
}

UsedMap::UsedMap(Folder folder, const Manifest& manifest, std::shared_ptr<const Bitmap> used)
    : folder_(std::move(folder)),
      layers_(manifest.layers.value.each),
      rest_(manifest.used[kFiles]),
      used_(std::move(used)) {
  for (const Layer& layer : layers_) taken_.push_back(layer.number);
}

void UsedMap::commit(std::shared_ptr<const Bitmap> used, Manifest& manifest,
                     const std::function<void()>& save) {
  std::vector<Layer> layers = layers_;
  Bitmap::Runs rest = Bitmap::exclusive_or(rest_, used->changes_since(*used_));
  if (rest.size() > kMostRunsInManifest) add_layer(*used, std::exchange(rest, {}), layers);
  manifest.used[kFiles] = rest;
  manifest.layers.value = {layers, used->count()};
  save();
  layers_ = std::move(layers);
  rest_ = std::move(rest);
  used_ = std::move(used);
  std::erase_if(taken_, [this](uint32_t number) {
    if (std::ranges::count(layers_, number, &Layer::number) != 0) return false;
    folder_->remove(name_of(number));
    return true;
  });
}

// It takes the lowest free number, so a file that a crash has left behind is soon replaced.
void UsedMap::add_layer(const Bitmap& used, Bitmap::Runs runs, std::vector<Layer>& layers) {
  while (!layers.empty() && layers.back().runs < kLayerRatio * runs.size()) {
    if (apply(folder_, layers.back(), runs)) {
      layers.pop_back();
    } else {
      runs = used.runs();
      layers.clear();
    }
  }
  uint32_t number = 0;
  while (std::ranges::count(taken_, number) != 0) ++number;
  const Bytes body = encode(runs);
  layers.push_back({number, runs.size(), body.size(), hash_of(body)});
  save_body(folder_, layers.back(), body);
  taken_.push_back(number);
}

}  // namespace understudy::volume
