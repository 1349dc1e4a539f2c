#include "replica/process/checkpoint_fetcher.h"

#include "base/estimate.h"
#include "base/report.h"
#include "link/transport/client.h"
#include "replica/process/disk_share.h"
#include "replica/process/lenders.h"

namespace understudy::replica {
namespace {

constexpr Duration kDialTimeout = 2s;
constexpr Duration kAnswerTimeout = 20s;
constexpr Duration kProgressInterval = 5s;

uint64_t free_space(const Path& folder) {
  return std::filesystem::space(folder).available;
}

link::Client dial(const Membership& membership, Slot peer, const std::stop_token& stop) {
  return {membership.keys, membership.node(peer).address,
          membership.hello(link::Purpose::kTransfer, peer), kDialTimeout, stop};
}

}  // namespace

void CheckpointFetcher::fetch(const Membership& membership, Slot peer, Index at_least) {
  source_ = peer;
  start("copy a checkpoint from " + membership.node(peer).name,
        [=, this](const std::stop_token& stop) {
          sink_->insist_on(at_least);
          copy_past_damage(membership, peer, stop);
          return sink_->committed();
        });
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
  if (source_ && !core_.node().peer(*source_).connected) thread_.request_stop();
}

void CheckpointFetcher::mend(const Membership& membership) {
  start("mend the checkpoint from the peers' blocks",
        std::bind_front(&CheckpointFetcher::borrow_bad_blocks, this, membership));
}

volume::Committed CheckpointFetcher::borrow_bad_blocks(const Membership& membership,
                                                       const std::stop_token& stop) try {
  sink_->insist_on(0);
  volume::restore(volume_, *sink_, {peers_as_lender(membership, stop)});
  report_info("mended the checkpoint at entry {} from the peers' blocks", sink_->committed().index);
  return sink_->committed();
} catch (const volume::Damaged& damage) {
  const uint64_t identity = volume::require_manifest(volume_).checkpoint.identity();
  if (std::exchange(tried_unmended_, identity) == identity) throw;
  report_warning("{}, and no peer has it; trying the checkpoint as it is", damage.what());
  volume::forget_damage(volume_);
  return volume::read_committed(volume_).value();
}

void CheckpointFetcher::start(std::string purpose, Job job) {
  thread_ = std::jthread(
      [this, purpose = std::move(purpose), job = std::move(job)](const std::stop_token& stop) {
        std::optional<CheckpointNote> note;
        try {
          if (std::exchange(gives_up_checkpoint_, false)) erase_checkpoint();
          if (sink_) {
            sink_->restart();
          } else {
            sink_ = std::make_unique<volume::Sink>(volume_);
          }
          note = decode_note<CheckpointNote>(job(stop).note);
        } catch (const std::exception& error) {
          report_error("cannot {}: {}", purpose, error.what());
          if (const auto* failure = dynamic_cast<const SystemError*>(&error)) {
            const bool is_full = failure->code() == ENOSPC || failure->code() == EDQUOT;
            if (is_full && sink_ && would_fit_alone(0)) lacks_room_ = true;
            sink_.reset();
          }
        }
        if (note) {
          sink_.reset();
          lacks_room_ = false;
        }
        set_progress(std::nullopt);
        loop_.post([note, this] {
          source_.reset();
          core_.transfer_ended(note, Clock::now());
        });
      });
}

void CheckpointFetcher::copy(const Membership& membership, Slot peer, const std::stop_token& stop) {
  const config::Node& source = membership.node(peer);
  const Instant began = Clock::now();
  link::Client client = dial(membership, peer, stop);
  const Estimate estimate(sink_->progress().fetched);
  for (Instant reported = began; !sink_->done();) {
    while (const std::optional<Bytes> request = sink_->next_request()) client.send(*request);
    sink_->receive(client.receive(kAnswerTimeout));
    if (!sink_->done() && free_space(volume_) < kLeftForTheLog &&
        (lacks_room_ || would_fit_alone(kLeftForTheLog))) {
      lacks_room_ = true;
      throw Error("the disk has no room for it beside the old one");
    }
    const volume::TransferProgress progress = sink_->progress();
    const std::optional<double> left = estimate.left(progress.fetched, progress.whole);
    set_progress(Progress{source.name, progress, left});
    if (Clock::now() - reported < kProgressInterval) continue;
    reported = Clock::now();
    report_info("copied {} of at most {} MiB{}", progress.fetched / kMiB, progress.whole / kMiB,
                time_left(left));
  }
  report_info("copied the checkpoint at entry {} from {}: {} of its {} bytes, in {:.0f} ms",
              sink_->committed().index, source.name, sink_->progress().fetched,
              sink_->progress().whole, to_milliseconds(Clock::now() - began));
}

bool CheckpointFetcher::would_fit_alone(uint64_t margin) const try {
  const uint64_t whole = sink_->progress().whole;
  return whole != 0 && volume::has_manifest(volume_) &&
         whole + margin < DiskShare::bytes_in(volume_) + free_space(volume_);
} catch (const std::exception&) {
  return false;
}

// A reader that still has a file open would keep its room.
void CheckpointFetcher::erase_checkpoint() {
  sink_.reset();
  volume::forget_checkpoint(volume_);
  for (const auto& file : std::filesystem::directory_iterator(volume_)) {
    resize_file(file.path(), 0);
    remove(file.path());
  }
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

std::optional<CheckpointFetcher::Progress> CheckpointFetcher::progress() const {
  const std::lock_guard lock(mutex_);
  return progress_;
}

}  // namespace understudy::replica
