// A job's standard streams: a pipe each, and behind it what is on its way to or from the caller.
#pragma once

#include "runtime/channel/job_protocol.h"
#include "runtime/io/pipe.h"

namespace understudy::runtime {

class JobInput {
 public:
  // Returns the job's end.
  Ref<File> open() {
    PipeEnds ends = make_job_pipe();
    pipe_ = std::move(ends.writer);
    return ends.reader;
  }

  void receive(const StreamPiece& piece, bool ends) {
    const ByteView fresh = piece.after(received());
    if (ends_ || waiting_.size() + fresh.size() > kJobWindow) return;
    waiting_.push(fresh);
    ends_ = ends && piece.end() == received();
  }

  // Moves what fits into the pipe, and returns whether anything did.
  bool pass_on() {
    if (!pipe_) return false;
    const size_t count = fill_pipe(*pipe_, waiting_.view());
    waiting_.pop(count);
    taken_ += count;
    if (ends_ && waiting_.empty()) pipe_ = {};
    return count > 0;
  }

  uint64_t taken() const { return taken_; }

  void fields(auto& archive) { archive(pipe_, waiting_, taken_, ends_); }

 private:
  uint64_t received() const { return taken_ + waiting_.size(); }

  Ref<File> pipe_;
  ByteQueue waiting_;
  uint64_t taken_ = 0;
  bool ends_ = false;
};

class JobOutput {
 public:
  // Returns the job's end.
  Ref<File> open() {
    PipeEnds ends = make_job_pipe();
    pipe_ = std::move(ends.reader);
    return ends.writer;
  }

  // Moves what fits into the window, and returns whether anything did.
  bool collect() {
    if (!pipe_) return false;
    const size_t count = drain_pipe(*pipe_, kept_, kJobWindow - kept_.size());
    if (!pipe_has_writer(*pipe_)) close_if_drained();
    return count > 0;
  }

  StreamPiece take_unsent() {
    StreamPiece piece{sent_, copy_of(kept_.view().subspan(sent_ - taken_))};
    sent_ = piece.end();
    return piece;
  }

  void acknowledge(uint64_t taken) {
    taken = std::clamp(taken, taken_, taken_ + kept_.size());
    kept_.pop(taken - taken_);
    taken_ = taken;
    sent_ = std::max(sent_, taken_);
  }
  void rewind() { sent_ = taken_; }

  void close() { pipe_ = {}; }
  bool is_closed() const { return !pipe_; }
  bool close_if_drained() {
    if (pipe_ && pipe_is_empty(*pipe_)) close();
    return is_closed();
  }

  void fields(auto& archive) { archive(pipe_, kept_, taken_, sent_); }

 private:
  Ref<File> pipe_;
  ByteQueue kept_;
  uint64_t taken_ = 0;
  uint64_t sent_ = 0;
};

}  // namespace understudy::runtime
