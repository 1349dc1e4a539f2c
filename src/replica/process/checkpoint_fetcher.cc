#include "replica/process/checkpoint_fetcher.h"

#include <nlohmann/json.hpp>

#include "base/estimate.h"
#include "base/host_resources.h"
#include "base/report.h"
#include "replica/policy/copy_window.h"
#include "replica/process/copy_room.h"
#include "replica/process/lenders.h"
#include "volume/last_copy.h"

namespace understudy::replica {
namespace {

constexpr Duration kDialTimeout = 2s;
constexpr Duration kAnswerTimeout = 20s;
constexpr Duration kAskAgain = 20ms;  // For a checkpoint that is still being written.
constexpr Duration kProgressInterval = 5s;
constexpr Duration kSyncAtOnce = 200ms;  // Each time costs a flush.

// How far a copy may get ahead of its disk. The server writes too, and once a tenth of the memory
// waits, Linux sends it in bursts.
uint64_t most_unsynced() {
  return std::min(HostResources::measure().memory / 32, kGiB);
}

// Unlike NoRoom, deleting the old checkpoint would cure it.
struct NoRoomBeside : Error {
  using Error::Error;
};

uint64_t free_space(const Path& folder) {
  return std::filesystem::space(folder).available;
}

link::Client dial(const Membership& membership, Slot peer, const std::stop_token& stop) {
  return {membership.keys, membership.node(peer).address,
          membership.hello(link::Purpose::kTransfer, peer), kDialTimeout, stop};
}

// A checkpoint may be much smaller, and the replay that follows it would then fill the disk. Zero
// if that peer runs no server.
uint64_t present_size_of_files(const Membership& membership, Slot peer,
                               const std::stop_token& stop) {
  link::Client client(membership.keys, membership.node(peer).address,
                      membership.hello(link::Purpose::kAdmin, peer), kDialTimeout, stop);
  client.send(bytes_of(R"({"op":"status"})"));
  const auto status = nlohmann::json::parse(client.receive(kAnswerTimeout));
  const nlohmann::json::json_pointer used("/volume/used");
  return status.contains(used) ? status.at(used).get<uint64_t>() : 0;
}

}  // namespace

void CheckpointFetcher::fetch(const Membership& membership, Slot peer, Index at_least) {
  source_ = peer;
  needs_source_ = true;
  start("copy a checkpoint from " + membership.node(peer).name,
        [=, this, vets = std::exchange(vets_checkpoint_, false)](const std::stop_token& stop) {
          if (vets) vet(membership, peer, stop);
          sink_->await(at_least);
          sink_->stage_copy(most_unsynced());
          copy_past_damage(membership, peer, stop);
          return sink_->committed();
        });
}

void CheckpointFetcher::prefill(const Membership& membership, Slot peer) {
  if (prefill_ && !prefill_->has_ended) return;
  prefill_ = Prefill();
  start(
      "copy a checkpoint ahead from " + membership.node(peer).name,
      [=, this](const std::stop_token& stop) {
        copy_past_damage(membership, peer, stop);
        return sink_->committed();
      },
      [this](const auto&, const std::string& failure) {
        prefill_ = {true, failure};
      });
}

// Room may have turned up since, so the copy is then tried once more.
void CheckpointFetcher::vet(const Membership& membership, Slot peer, const std::stop_token& stop) {
  report_info("checking that the peers have every block, before the old checkpoint is deleted");
  link::Client client = dial(membership, peer, stop);
  const volume::Lender source = [&](ByteView request) {
    client.send(request);
    return client.receive(kAnswerTimeout);
  };
  volume::require_dispensable(volume_, source, peers_as_lender(membership, stop));
  is_vetted_ = true;
}

void CheckpointFetcher::copy_past_damage(const Membership& membership, Slot peer,
                                         const std::stop_token& stop) try {
  sink_->get_past_damage({peers_as_lender(membership, stop)}, on_loss_);
  copy(membership, peer, stop);
  on_loss_ = volume::OnDamage::kThrow;
  if (const uint64_t lost = sink_->progress().lost) {
    report_error("the copy lacks {} blocks, which no replica in reach has", lost);
    scrubber_.hurry();
  }
} catch (const volume::Damaged&) {
  on_loss_ = volume::OnDamage::kSkip;
  throw;
}

// It asks for one lot at a time, so that clients' packets never queue behind more than that.
void CheckpointFetcher::fetch_image(const Membership& membership, Slot peer, uint64_t files_hash) {
  thread_ = std::jthread([=, this](const std::stop_token& stop) {
    Bytes image;
    try {
      volume::Sink sink(volume_, files_hash);
      link::Client client = dial(membership, peer, stop);
      while (!sink.done()) {
        client.send(sink.next_request().value());
        sink.receive(client.receive(kAnswerTimeout));
      }
      image = sink.attachments();
    } catch (const std::exception& error) {
      if (!stop.stop_requested()) {
        report_warning("cannot borrow a memory image from {}: {}", membership.node(peer).name,
                       error.what());
      }
    }
    loop_.post([image = std::move(image), this] { core_.image_fetched(image); });
  });
}

void CheckpointFetcher::watch_source() {
  if (source_ && needs_source_ && !core_.node().peer(*source_).connected) thread_.request_stop();
}

void CheckpointFetcher::mend(const Membership& membership) {
  start("mend the checkpoint from the peers' blocks",
        std::bind_front(&CheckpointFetcher::borrow_bad_blocks, this, membership));
}

volume::Committed CheckpointFetcher::borrow_bad_blocks(const Membership& membership,
                                                       const std::stop_token& stop) try {
  sink_->await(0);
  volume::restore(volume_, *sink_, {peers_as_lender(membership, stop)}, volume::OnDamage::kSkip);
  report_info("mended the checkpoint at entry {} from the peers' blocks", sink_->committed().index);
  if (const uint64_t lost = sink_->progress().lost) {
    report_error("it still lacks {} blocks, which no replica in reach has", lost);
    scrubber_.hurry();
  }
  return sink_->committed();
} catch (const volume::Damaged& damage) {
  const uint64_t identity = volume::require_manifest(volume_).checkpoint.identity();
  if (std::exchange(tried_unmended_, identity) == identity) throw;
  report_warning("{}, and no peer has it; trying the checkpoint as it is", damage.what());
  volume::forget_damage(volume_);
  return volume::read_committed(volume_).value();
}

void CheckpointFetcher::start(std::string purpose, Job job) {
  start(std::move(purpose), std::move(job), [this](const auto& note, const std::string&) {
    source_.reset();
    core_.transfer_ended(note, Clock::now());
  });
}

void CheckpointFetcher::start(std::string purpose, Job job, Ended ended) {
  thread_ = {};  // A prefill may still be using the sink.
  thread_ = std::jthread([this, purpose = std::move(purpose), job = std::move(job),
                          ended = std::move(ended)](const std::stop_token& stop) {
    std::optional<CheckpointNote> note;
    std::string reason;
    bool is_full = false;
    is_vetted_ = false;
    try {
      if (std::exchange(gives_up_checkpoint_, false)) erase_checkpoint();
      if (sink_) {
        sink_->restart();
      } else {
        sink_ = std::make_unique<volume::Sink>(volume_);
      }
      note = decode_note<CheckpointNote>(job(stop).note);
    } catch (const std::exception& error) {
      reason = error.what();
      report_error("cannot {}: {}", purpose, reason);
      is_full = dynamic_cast<const NoRoomBeside*>(&error) != nullptr;
      if (const auto* failure = dynamic_cast<const SystemError*>(&error)) {
        is_full =
            (failure->code() == ENOSPC || failure->code() == EDQUOT) && sink_ && would_fit_alone(0);
        sink_.reset();
      }
    }
    if (is_full) lacks_room_ = true;
    is_vetted_ = is_vetted_ && is_full;
    if (note) {
      sink_.reset();
      lacks_room_ = false;
      set_refusal("");
    }
    set_progress(std::nullopt);
    loop_.post([=] { ended(note, reason); });
  });
}

void CheckpointFetcher::copy(const Membership& membership, Slot peer, const std::stop_token& stop) {
  const config::Node& source = membership.node(peer);
  const Instant began = Clock::now();
  const uint64_t files =
      volume::has_manifest(volume_) ? 0 : present_size_of_files(membership, peer, stop);
  link::Client client = dial(membership, peer, stop);
  Estimate estimate(sink_->progress().fetched);
  const CopyRoom room(volume_, files);
  CopyWindow window;
  for (Instant reported = began; !sink_->done() && !sink_->staged();) {
    for (; window.is_open(); window.asked(Clock::now())) {
      const std::optional<Bytes> request = sink_->next_request();
      if (!request) break;
      client.send(*request);
    }
    const Bytes answer = client.receive(kAnswerTimeout);
    const Instant arrived = Clock::now();
    sink_->receive(answer);
    const Instant go_on_at =
        window.answered(answer.size(), sink_->held_by_source(), rate_, arrived);
    window.was_away(arrived, Clock::now());
    std::this_thread::sleep_until(go_on_at);
    if (sink_->is_early()) {
      std::this_thread::sleep_for(kAskAgain);
      estimate = Estimate(sink_->progress().fetched);
      continue;
    }
    if (sink_->done() || sink_->staged()) break;
    require_room(room);
    if (free_space(volume_) < kLeftForTheLog && (lacks_room_ || would_fit_alone(kLeftForTheLog))) {
      throw NoRoomBeside("the disk has no room for it beside the old one");
    }
    const volume::TransferProgress progress = sink_->progress();
    const std::optional<double> left =
        estimate.left(progress.fetched, progress.fetched + progress.lacking);
    set_progress(Progress{source.name, progress, left});
    if (Clock::now() - reported < kProgressInterval) continue;
    reported = Clock::now();
    report_info("copied {} of at most {} MiB{}", progress.fetched / kMiB, progress.whole / kMiB,
                time_left(left));
  }
  if (sink_->staged()) {
    set_progress(Progress{source.name, sink_->progress()});
    commit_staged(client, stop);
  }
  report_info("copied the checkpoint at entry {} from {}: {} of its {} bytes, in {:.0f} ms",
              sink_->committed().index, source.name, sink_->progress().fetched,
              sink_->progress().whole, to_milliseconds(Clock::now() - began));
}

// A runtime that starts now keeps the old checkpoint's blocks until its own first commit.
void CheckpointFetcher::commit_staged(link::Client& client, const std::stop_token& stop) {
  if (DiskShare::measure(volume_.parent_path()).has_slack()) {
    loop_.post([this, note = decode_note<CheckpointNote>(sink_->staged()->note)] {
      core_.copy_is_staged(note);
    });
  }
  Progress shown = progress().value();
  std::optional<uint64_t> whole;
  const Estimate estimate;
  while (!sink_->done()) {
    if (stop.stop_requested()) throw Error("it was given up");
    const std::optional<Bytes> request = sink_->next_request();
    needs_source_ = request.has_value();
    if (request) {
      client.send(*request);
      sink_->receive(client.receive(kAnswerTimeout));
    }
    const uint64_t left = sink_->sync_staged(kSyncAtOnce);
    whole = whole.value_or(left);
    shown.seconds_left = estimate.left(*whole - left, *whole);
    set_progress(shown);
    if (left == 0 && !sink_->done()) std::this_thread::sleep_for(kAskAgain);
  }
}

bool CheckpointFetcher::would_fit_alone(uint64_t margin) const try {
  const uint64_t whole = sink_->progress().whole;
  return whole != 0 && volume::has_manifest(volume_) &&
         whole + margin < DiskShare::bytes_in(volume_) + free_space(volume_);
} catch (const std::exception&) {
  return false;
}

void CheckpointFetcher::require_room(const CopyRoom& room) try {
  room.require(sink_->progress().whole);
  set_refusal("");
} catch (const NoRoom& refusal) {
  set_refusal(refusal.what());
  sink_.reset();
  room.give_back();
  throw;
}

void CheckpointFetcher::erase_checkpoint() {
  sink_.reset();
  erase_volume(volume_);
  lacks_room_ = false;
}

void CheckpointFetcher::release() {
  thread_ = {};
  sink_.reset();
}

void CheckpointFetcher::set_progress(std::optional<Progress> progress) {
  const std::lock_guard lock(mutex_);
  progress_ = std::move(progress);
}

void CheckpointFetcher::set_refusal(std::string refusal) {
  const std::lock_guard lock(mutex_);
  refusal_ = std::move(refusal);
}

std::string CheckpointFetcher::refusal() const {
  const std::lock_guard lock(mutex_);
  return refusal_;
}

std::optional<CheckpointFetcher::Progress> CheckpointFetcher::progress() const {
  const std::lock_guard lock(mutex_);
  return progress_;
}

}  // namespace understudy::replica
