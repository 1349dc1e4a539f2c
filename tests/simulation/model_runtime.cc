#include "tests/simulation/model_runtime.h"

#include <numeric>

#include "base/hash.h"
#include "base/overloaded.h"

namespace understudy::simulation {

using Cause = runtime::Failed::Cause;
using Finder = runtime::Unsound::Finder;

constexpr Index kLongestSweep = 8;  // In entries.

ModelRuntime::ModelRuntime(Machine& machine, Disk& disk, std::optional<Checkpoint>& committed,
                           Callback on_outcome)
    : machine_(machine),
      world_(machine.world()),
      disk_(disk),
      committed_(committed),
      on_outcome_(std::move(on_outcome)) {}

void ModelRuntime::meanwhile(Duration delay, World::Task task) {
  machine_.post_after(delay, [this, life = life_, task = std::move(task)] {
    if (life == life_) task();
  });
}

void ModelRuntime::then(Duration work, World::Task task) {
  busy_until_ = std::max(busy_until_, world_.now()) + work;
  meanwhile(busy_until_ - world_.now(), std::move(task));
}

void ModelRuntime::start(bool with_memory) {
  INVARIANT(!running_ && !lingers_ && (runs_ahead ? staged : committed_));
  running_ = true;
  halted_ = false;
  next_program_.reset();
  sweeps_after_.reset();
  const uint64_t luck = poisons.empty() ? 0 : world_.random.between(0, poisons.front().jitter);
  for (Poison& poison : poisons) poison.luck = std::min(luck, poison.jitter);
  lacks_memory_ = !with_memory;
  busy_until_ = writing_until_ = reads_until_ = {};
  load_ends_.clear();
  seeks_largest_ = false;
  then(world_.random.spread(1ms, 100ms) + disk_.in_background(costs.image_bytes), [this] {
    if (origin().damaged) return on_outcome_(runtime::Failed{Cause::kDamaged, "bad checksum"});
    server_ = decode<ModelServer>(origin().server);
    server_.unreadable = bad_blocks;
    try {
      if (!lacks_memory_) server_.expose(Poison::Strikes::kRestore, poisons);
    } catch (const Poisoned& poisoned) {
      return die(poisoned);
    }
    restored = origin().note.base.position.index;
    const runtime::Ran state = server_.restored();
    for (const volume::Portion& portion : state.wanted) load(portion, world_.now());
    on_outcome_(runtime::Restored{state});
    on_outcome_(runtime::Unsound{Finder::kLog, server_.lost()});
  });
}

void ModelRuntime::stop() {
  const bool commits = committing_ && world_.random.one_in(2);
  lose_power();
  lingers_ = true;
  machine_.post_after(world_.random.spread(10us, 50ms), [this, commits] {
    lingers_ = false;
    if (!commits) return;
    committed_ = written_;
    world_.count("checkpoint committed by a stopped runtime");
  });
}

void ModelRuntime::lose_power() {
  running_ = committing_ = lingers_ = fills_hidden_limit_ = runs_ahead = false;
  given_up_cut = 0;
  spinning_since_.reset();
  swelling_.reset();
  ++life_;
}

runtime::ServerUse ModelRuntime::use() const {
  if (!running_) return {};
  const uint64_t memory = server_.processes() * 16 * kMiB;
  const int32_t largest = seeks_largest_ ? server_.largest_process() : 0;
  return {.entry = server_.digest().index,
          .memory = {memory, memory},
          .largest_process = swelling_ ? swelling_->process : largest,
          .processes = server_.processes(),
          .swelling = swelling_ ? std::optional(swelling_->moment) : std::nullopt};
}

void ModelRuntime::command(const runtime::Command& command) {
  INVARIANT(running_);
  if (std::holds_alternative<runtime::GiveUp>(command)) {
    INVARIANT(halted_);
    return then(1ms, [this] {
      committed_->damaged = true;
      on_outcome_(runtime::Failed{Cause::kDamaged, "bad checksum"});
    });
  }
  if (halted_) return;
  try {
    std::visit(Overloaded{
                   [this](const runtime::Run& asked) { run(asked); },
                   [this](const runtime::CutCheckpoint& asked) { cut(asked); },
                   [this](const runtime::CommitCheckpoint& asked) { commit(asked.image); },
                   [](const runtime::GiveUp&) {},
                   [](const runtime::Mend&) {},
                   [this](const runtime::BeginSweep&) { sweeps_after_ = server_.digest().index; },
               },
               command);
  } catch (const Poisoned& poisoned) {
    die(poisoned);
  } catch (const Spinning& spinning) {
    spin(spinning);
  } catch (const volume::BlockName& block) {
    world_.trace("{}'s server waits for a block in entry {}", machine_.name(),
                 server_.digest().index + 1);
    halted_ = true;
    then(costs.per_entry, [this, block] {
      on_outcome_(runtime::Unsound{Finder::kServer, {block}});
    });
  }
}

void ModelRuntime::spin(const Spinning& spinning) {
  halted_ = true;
  then(costs.per_entry, [this, spinning] { spinning_since_ = spinning.moment; });
}

void ModelRuntime::die(const Poisoned& poisoned) {
  halted_ = true;
  fills_hidden_limit_ = poisoned.is_silent;
  then(world_.random.spread(100us, 300ms), [this, poisoned] {
    if (poisoned.takes_replica) return take_replica_down(poisoned);
    world_.count("runtime poisoned");
    on_outcome_(runtime::Failed{poisoned.crowded ? Cause::kCrowded : Cause::kCrashed, "poisoned",
                                poisoned.moment, poisoned.process});
  });
}

void ModelRuntime::take_replica_down(const Poisoned& poisoned) {
  if (!poisoned.is_silent) swelling_ = poisoned;
  world_.after(world_.random.spread(1ms, 100ms), [this, poisoned, life = life_] {
    if (life != life_) return;
    world_.count(poisoned.is_silent ? "whole replica poisoned without evidence"
                                    : "whole replica poisoned");
    machine_.crash();
    world_.after(1s, [this, life = machine_.life()] {
      if (life == machine_.life()) machine_.start();
    });
  });
}

void ModelRuntime::run(const runtime::Run& run) {
  if (next_program_)
    throw Violation("{}'s old program runs entry {}, behind a Switch", machine_.name(), run.index);
  const auto entry = run.payload.empty() ? runtime::Entry{} : decode<runtime::Entry>(run.payload);
  if (const auto* next = entry.find<runtime::Switch>()) next_program_ = next->program;
  if (world_.random.one_in(divergence_odds)) diverge();
  if (run.index == draws_at) server_.keep_secret(world_.random.next());
  if (run.index == differs_at) server_.diverge(run.index);
  const std::vector<volume::BlockName> lost_before = server_.lost();
  runtime::Ran ran = server_.run(run, poisons);
  if (auto lost = server_.lost(); lost != lost_before) {
    world_.count(lost.size() > lost_before.size() ? "block counted as lost" : "lost block found");
    then(0ns, [this, lost] { on_outcome_(runtime::Unsound{Finder::kLog, lost}); });
  }
  INVARIANT(!(std::exchange(lacks_memory_, false) && ran.server_alive));
  // While a checkpoint is written, each page that it touches is copied first.
  const int slowness = world_.now() < writing_until_ ? 2 : 1;
  // What passes between replica and runtime costs time too, whether or not a turn touches it.
  auto carried = static_cast<int64_t>(run.payload.size() + ran.actions.encoded.size());
  for (const SharedBytes& output : ran.actions.outputs) carried += std::ssize(output);
  std::vector<int64_t> turns = server_.turn_bytes();
  turns.front() += std::max<int64_t>(carried - std::reduce(turns.begin(), turns.end()), 0);
  Duration work{};
  for (const int64_t bytes : turns) {
    const Duration opening = ran.turn_times.empty() ? costs.per_entry : 0ns;
    const Duration took = slowness * (opening + costs.per_kib * bytes / int64_t{kKiB});
    ran.turn_times.push_back(took / 1us);
    work += took;
  }
  await_loads(run);
  for (const volume::Portion& portion : ran.wanted) {
    load(portion, std::max(busy_until_, world_.now()));
  }
  if (server_.holds_input_back()) world_.count("input waited for a round");
  then(work, [this, ran] {
    ++calls_;
    furthest = std::max(furthest, ran.digest.index);
    on_outcome_(ran);
  });
  advance_sweep();
}

void ModelRuntime::advance_sweep() {
  const Index entry = server_.digest().index;
  if (!sweeps_after_ || entry <= *sweeps_after_ + *sweeps_after_ % kLongestSweep) return;
  const runtime::Swept swept{*std::exchange(sweeps_after_, {}), entry, hash_of(encode(server_))};
  then(0ns, [this, swept] { on_outcome_(swept); });
}

Duration ModelRuntime::draw_end_of_load(Duration start) {
  return std::max(start, loads_stuck_until_) + world_.random.spread(5us, costs.longest_load);
}

// It may end before the entry that began it has.
void ModelRuntime::load(const volume::Portion& portion, Duration start) {
  world_.count("read parked");
  const Duration end = load_ends_[portion] = draw_end_of_load(start);
  meanwhile(end - world_.now(), [this, portion, block = server_.block_in(portion)] {
    if (!server_.unreadable.contains(block)) return on_outcome_(runtime::Loaded{{portion}});
    on_outcome_(runtime::Unsound{Finder::kLoader, {block}, {portion}});
  });
}

// A replica that is behind starts the load when it is given the entry that ends it.
void ModelRuntime::await_loads(const runtime::Run& run) {
  if (load_ends_.empty() || run.payload.empty()) return;
  for (const runtime::Control& control : decode<runtime::Entry>(run.payload).controls) {
    const auto* loaded = std::get_if<runtime::Loaded>(&control);
    if (!loaded) continue;
    for (const volume::Portion& portion : loaded->portions) {
      const auto own = load_ends_.extract(portion);
      if (!own) continue;
      const Duration end = std::min(own.mapped(), draw_end_of_load(world_.now()));
      if (end <= std::max(busy_until_, world_.now())) continue;
      busy_until_ = reads_until_ = end;
      world_.count("server held up by a slower disk than the primary's");
    }
  }
}

void ModelRuntime::spoil(const volume::BlockName& block) {
  bad_blocks.insert(block);
  if (!world_.random.one_in(4)) server_.unreadable.insert(block);
  world_.trace("{} loses a block{}", machine_.name(),
               server_.unreadable.contains(block) ? "" : ", which it still has in memory");
}

void ModelRuntime::heal() {
  world_.trace("{}'s blocks are sound again", machine_.name());
  bad_blocks.clear();
  server_.unreadable.clear();
}

void ModelRuntime::stick_loads(Duration span) {
  world_.trace("{}'s reads stick for {} ms", machine_.name(), to_milliseconds(span));
  loads_stuck_until_ = world_.now() + span;
}

void ModelRuntime::cut(const runtime::CutCheckpoint& cut) {
  if (cut.files_only) {
    written_ = {.note = decode<replica::CheckpointNote>(cut.note), .program = committed_->program};
    return then(costs.per_entry, [this] {
      meanwhile(costs.writing + world_.random.spread(100us, 20ms), [this] {
        on_outcome_(runtime::CheckpointWritten{.index = written_.index(),
                                               .files_hash = written_.files_hash()});
      });
    });
  }
  server_.expose(Poison::Strikes::kCut, poisons);
  written_ = {decode<replica::CheckpointNote>(cut.note), encode(server_), false,
              next_program_.value_or(committed_->program)};
  if (next_program_) written_.server = encode(server_.carried_over());
  then(costs.cut, [this] {
    const Duration writing = costs.writing + disk_.in_background(costs.image_bytes);
    writing_until_ = world_.now() + writing;
    meanwhile(world_.random.spread(1ms, 200ms) + writing, [this] {
      const bool is_given_up = given_up_cut == written_.index() && !world_.random.one_in(4);
      if (is_given_up) world_.count("checkpoint given up");
      on_outcome_(runtime::CheckpointWritten{
          written_.index(), written_.server.size(), costs.cut, 0, {is_given_up}});
    });
  });
}

// The runtime may stop between the commit and its report.
void ModelRuntime::commit(const Bytes& image) {
  INVARIANT(written_.server.empty() != image.empty());
  if (!image.empty()) written_.server = image;
  committing_ = true;
  then(world_.random.spread(100us, 2ms), [this] {
    committing_ = false;
    committed_ = written_;
    world_.count("checkpoint committed");
    meanwhile(world_.random.spread(10us, 20ms), [this] {
      on_outcome_(runtime::CheckpointCommitted{written_.note.base.position.index});
    });
  });
}

void ModelRuntime::kill() {
  if (!running_) return;
  world_.trace("{}'s server is killed", machine_.name());
  ++life_;
  meanwhile(1ms, [this] { on_outcome_(runtime::Failed{Cause::kKilled, "the server was killed"}); });
  busy_until_ = world_.now() + 1h;
}

void ModelRuntime::stall(Duration span) {
  world_.trace("{}'s server stalls for {} ms", machine_.name(), to_milliseconds(span));
  busy_until_ = std::max(busy_until_, world_.now() + span);
}

void ModelRuntime::crash_server() {
  if (!running_) return;
  world_.trace("{}'s server alone will crash", machine_.name());
  world_.count("one copy of the server crashed");
  server_.crash_in_next_entry();
}

void ModelRuntime::diverge() {
  if (!running_) return;
  world_.trace("{}'s server diverges", machine_.name());
  world_.count("server diverged");
  server_.diverge(world_.random.next());
}

}  // namespace understudy::simulation
