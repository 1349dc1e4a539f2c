#include "runtime/fs/warm_up.h"

namespace understudy::runtime::fs {

void WarmUp::begin() {
  if (stage_ != Stage::kNeeded) misses_ = 0;
  stage_ = Stage::kNeeded;
  left_ = warm_.places();
  units_left_out_ = 0;
}

void WarmUp::stop() {
  stage_ = Stage::kIdle;
  left_ = 0;
}

Portion WarmUp::next() {
  INVARIANT(is_due());
  Portion portion = warm_.at(place_++ % warm_.places());
  if (stage_ == Stage::kNeeded && warm_.is_written_content(portion)) {
    units_left_out_ += std::exchange(portion.count, 0);
  }
  --left_;
  go_on_if_it_pays();
  return portion;
}

std::optional<Portion> WarmUp::missed(const Portion& portion) {
  if (stage_ != Stage::kNeeded || !warm_.is_written_content(portion)) return std::nullopt;
  ++misses_;
  go_on_if_it_pays();
  return Portion{portion.kind, portion.object, portion.first - portion.first % kUnitsOfAMiss,
                 kUnitsOfAMiss};
}

void WarmUp::go_on_if_it_pays() {
  if (stage_ != Stage::kNeeded || left_ > 0 || misses_ * kUnitsOfAMiss <= units_left_out_) return;
  stage_ = Stage::kWritten;
  left_ = warm_.places();
}

}  // namespace understudy::runtime::fs
