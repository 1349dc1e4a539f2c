#include "runtime/kernel/object.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <vector>

#include "runtime/host/aside.h"
#include "runtime/kernel/closing.h"

namespace understudy::runtime {
namespace {

constinit const ObjectKind* first_kind = nullptr;
constinit uint64_t next_id = 1;

// Never destroyed, because globals may hold objects until the very end.
boost::unordered_flat_map<uint64_t, Object*>& registry() {
  static auto* const objects = new boost::unordered_flat_map<uint64_t, Object*>;
  return *objects;
}

// Keeps loaded objects alive until their owners are loaded too.
std::vector<Ref<Object>> loading;

// The last references that destructors have given up.
auto& let_go = *new std::deque<Object*>;
bool is_destroying = false;
auto& remains = *new std::vector<Ref<Object>>;  // Those that have been spared.

Object* create_object(std::string_view name) {
  for (const ObjectKind* kind = first_kind; kind != nullptr; kind = kind->next) {
    if (kind->name == name) return kind->create();
  }
  throw DecodeError("there is no kind of object named '{}'", name);
}

}  // namespace

ObjectKind::ObjectKind(std::string_view name, Object* (*create)())
    : name(name), create(create), next(std::exchange(first_kind, this)) {}

Object::Object() : id_(next_id++) {
  expect_replicated();
  const bool is_new = registry().emplace(id_, this).second;
  INVARIANT(is_new);
}

Object::~Object() {
  registry().erase(id_);
}

// Objects can hold each other in a chain of any length, so destructors never nest. One that has to
// wait is whole meanwhile, and may find a new owner.
void Object::destroy() {
  expect_replicated();
  references_ = 1;
  let_go.push_back(this);
  if (std::exchange(is_destroying, true)) return;
  const Closing closing;
  for (; !let_go.empty(); let_go.pop_front()) {
    Object* const next = let_go.front();
    if (next->references_ == 1 && spared_objects.erase(next->id_) != 0) remains.emplace_back(next);
    if (--next->references_ != 0) continue;
    note_destruction(next->id_);
    delete next;
  }
  note_destruction(0);
  is_destroying = false;
}

Object* find_object(uint64_t id) {
  const auto found = registry().find(id);
  return found == registry().end() ? nullptr : found->second;
}

std::vector<uint64_t> object_ids() {
  std::vector<uint64_t> ids;
  ids.reserve(registry().size());
  for (const auto& [id, object] : registry()) ids.push_back(id);
  return ids;
}

void save_objects(Writer& writer, size_t share, size_t shares) {
  std::vector<std::pair<uint64_t, Object*>> objects;
  for (const auto& [id, object] : registry()) {
    if (id % shares == share) objects.emplace_back(id, object);
  }
  std::sort(objects.begin(), objects.end());
  writer(next_id, objects.size());
  for (const auto& [id, object] : objects) writer(id, bytes_of(object->kind()));
  for (const auto& [id, object] : objects) object->save(writer);
}

void load_objects(std::span<Reader> shares) {
  for (Reader& reader : shares) {
    const auto saved_next_id = reader.read<uint64_t>();
    for (auto left = reader.read<size_t>(); left > 0; --left) {
      next_id = reader.read<uint64_t>();
      loading.emplace_back(create_object(text_of(reader.read<ByteView>())));
    }
    next_id = saved_next_id;
  }
  std::ranges::sort(loading, {}, &Object::id);
  for (const Ref<Object>& object : loading) object->load(shares[object->id() % shares.size()]);
}

void save_spared_objects(Writer& writer) {
  writer(spared_objects, remains);
}

void load_spared_objects(Reader& reader) {
  reader(spared_objects, remains);
}

void finish_loading_objects() {
  for (const Ref<Object>& object : loading) object->restored();
  loading = {};
}

}  // namespace understudy::runtime
