// Runtime state that has several owners, such as an open file or a pipe's buffer.
//
// A Ref is saved as its object's id, so any `fields` may hold one. A class joins in like this:
//   class Pipe : public Saved<Pipe, Object> {
//    public:
//     static constexpr std::string_view kKind = "pipe";  // Stored in checkpoints.
//     Pipe() = default;                                  // For loading.
//     void fields(auto& archive) { archive(bytes_); }    // Not those of Object or File.
#pragma once

#include <atomic>
#include <set>
#include <string_view>
#include <utility>

#include "base/codec.h"

namespace understudy::runtime {

// Destructors run at the same point on every replica, and may act: close a stream, wake a thread.
// What an object held is destroyed after it, and not within its destructor.
class Object {
 public:
  Object();
  Object(const Object&) = delete;
  Object& operator=(const Object&) = delete;
  virtual ~Object();

  // The same on every replica, and never reused.
  uint64_t id() const { return id_; }

  void retain() { ++references_; }
  // Several carriers may load regions at once, while none does anything else.
  void retain_while_loading() {
    std::atomic_ref(references_).fetch_add(1, std::memory_order_relaxed);
  }
  void release() {
    if (--references_ == 0) destroy();
  }
  uint32_t references() const { return references_; }
  bool is_owned() const { return references_ > 0; }

  virtual std::string_view kind() const = 0;
  virtual void save(Writer&) const {}
  // Of that, what all replicas have alike after every entry, and not only in a cut.
  virtual void save_common(Writer& writer) const { save(writer); }
  virtual void load(Reader&) {}
  // Rebuilds what was not saved, once the whole runtime is loaded.
  virtual void restored() {}

 private:
  void destroy();

  uint64_t id_;
  uint32_t references_ = 0;
};

// The ids of those that stay as they are when their last owner has gone. See Kill::spared.
inline std::set<uint64_t> spared_objects;
// Is given each object's id before its destructor runs, and zero afterwards.
inline void (*note_destruction)(uint64_t id) = [](uint64_t) {};

// Null if there is none.
Object* find_object(uint64_t id);
// In no set order.
std::vector<uint64_t> object_ids();

// Objects are loaded before anything that holds a Ref, and finished after everything.
// They are divided by their ids into shares, which can be saved side by side.
void save_objects(Writer& writer, size_t share, size_t shares);
void load_objects(std::span<Reader> shares);
void save_spared_objects(Writer& writer);
void load_spared_objects(Reader& reader);
void finish_loading_objects();

template <class T>
class Ref {
 public:
  Ref() = default;
  Ref(std::nullptr_t) {}
  explicit Ref(T* object) : object_(object) {
    if (object_) object_->retain();
  }
  Ref(const Ref& other) : Ref(other.get()) {}
  Ref(Ref&& other) noexcept : object_(std::exchange(other.object_, nullptr)) {}
  template <std::derived_from<T> Derived>
  Ref(const Ref<Derived>& other) : Ref(other.get()) {}
  Ref& operator=(Ref other) noexcept {
    std::swap(object_, other.object_);
    return *this;
  }
  ~Ref() {
    if (object_) object_->release();
  }

  T* get() const { return static_cast<T*>(object_); }
  T* operator->() const { return get(); }
  T& operator*() const { return *get(); }
  explicit operator bool() const { return object_ != nullptr; }
  bool operator==(const Ref&) const = default;

  void fields(Writer& writer) const { writer(object_ ? object_->id() : 0); }
  void fields(Reader& reader) {
    const auto id = reader.read<uint64_t>();
    Ref loaded;
    loaded.object_ = id == 0 ? nullptr : dynamic_cast<T*>(find_object(id));
    if (id != 0 && !loaded) throw DecodeError("object {} is missing", id);
    if (loaded) loaded.object_->retain_while_loading();
    *this = std::move(loaded);
  }

 private:
  Object* object_ = nullptr;
};

template <class T, class... Args>
Ref<T> make(Args&&... args) {
  return Ref<T>(new T(std::forward<Args>(args)...));
}

// Names an object without keeping it alive.
template <class T>
class Weak {
 public:
  Weak() = default;
  explicit Weak(const T& object) : id_(object.id()) {}

  // Null from the moment that its destruction begins.
  T* get() const {
    Object* const object = find_object(id_);
    return object && object->is_owned() ? static_cast<T*>(object) : nullptr;
  }
  bool operator==(const Weak&) const = default;
  bool operator<(const Weak& other) const { return id_ < other.id_; }

  void fields(auto& archive) { archive(id_); }

 private:
  uint64_t id_ = 0;
};

// Makes a class known to load_objects().
struct ObjectKind {
  ObjectKind(std::string_view name, Object* (*create)());

  std::string_view name;
  Object* (*create)();
  const ObjectKind* next;
};

// `Base` is Object, File, or a class between that overrides save() and load() itself.
template <class Derived, class Base>
class Saved : public Base {
 public:
  using Base::Base;

  std::string_view kind() const override { return kRegistration.name; }
  void save(Writer& writer) const override {
    Base::save(writer);
    writer(static_cast<const Derived&>(*this));
  }
  void load(Reader& reader) override {
    Base::load(reader);
    reader(static_cast<Derived&>(*this));
  }

 private:
  static const ObjectKind kRegistration;
};

template <class Derived, class Base>
const ObjectKind Saved<Derived, Base>::kRegistration{Derived::kKind,
                                                     []() -> Object* { return new Derived; }};

}  // namespace understudy::runtime
