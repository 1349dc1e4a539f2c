#include "link/transport/spread.h"

#include <algorithm>

namespace understudy::link {
namespace {

// Less than it takes on a connection, so that no part is forgotten while it is outstanding.
size_t least_size_of(const Part& part) {
  return sizeof(frame::Length) + part.rest.size();
}

}  // namespace

void Spread::look(size_t index, const Flight& flight, Instant now) {
  if (index >= courses_.size()) courses_.resize(index + 1);
  Course& course = courses_[index];
  const bool has_moved = std::exchange(course.flight, flight).acknowledged != flight.acknowledged;
  const bool is_idle = flight.outstanding == 0;
  if (std::exchange(course.was_idle, is_idle) || is_idle || has_moved) course.moved_at = now;
  course.stands_still = now - course.moved_at > kPatience + 2 * flight.round_trip;
  for (; !course.parts.empty(); course.parts.pop_front()) {
    const size_t later = course.parts_size - least_size_of(course.parts.front());
    if (later < flight.outstanding) break;
    course.parts_size = later;
    if (course.copied > 0) --course.copied;
  }
}

std::optional<size_t> Spread::best() const {
  const auto rank = [&](size_t index) {
    return std::pair(courses_[index].flight.lane_is_busy, courses_[index].flight.round_trip);
  };
  std::optional<size_t> best;
  for (size_t index = 0; index < courses_.size(); ++index) {
    if (courses_[index].takes_more() && (!best || rank(index) < rank(*best))) best = index;
  }
  return best;
}

bool Spread::is_content() const {
  const Course& course = courses_[chosen_];
  return course.takes_more() && !course.flight.lane_is_busy && waits_for_card() < kMostForCard &&
         course.flight.round_trip <= 2 * courses_[best().value_or(chosen_)].flight.round_trip + 1ms;
}

bool Spread::choose() {
  if (waits_for_card() >= kMostForCard) return false;
  if (!is_content()) chosen_ = best().value_or(chosen_);
  return courses_[chosen_].takes_more();
}

size_t Spread::waits_for_card() const {
  size_t bytes = 0;
  for (const Course& course : courses_) bytes += course.flight.waits_for_card;
  return bytes;
}

size_t Spread::room() const {
  return std::max(courses_[chosen_].flight.room, Part::kOverhead) - Part::kOverhead;
}

void Spread::note_sent(Part part, bool keep) {
  Course& course = courses_[chosen_];
  INVARIANT(course.takes_more());
  course.flight.room = room() - std::min(room(), part.rest.size());
  course.was_idle = false;
  if (!keep) return;
  course.parts_size += least_size_of(part);
  course.parts.push_back(std::move(part));
}

bool Spread::has_parts_under_way() const {
  return std::ranges::any_of(courses_, [](const Course& each) { return !each.parts.empty(); });
}

std::optional<size_t> Spread::first_stranded() const {
  std::optional<size_t> first;
  uint64_t lowest = UINT64_MAX;
  for (size_t index = 0; index < courses_.size(); ++index) {
    const Course& course = courses_[index];
    if (!course.stands_still || course.copied == course.parts.size()) continue;
    if (const uint64_t number = course.parts[course.copied].header.number; number < lowest) {
      lowest = number;
      first = index;
    }
  }
  return first;
}

Part Spread::take_stranded() {
  const std::optional<size_t> index = first_stranded();
  INVARIANT(index);
  Course& course = courses_[*index];
  return course.parts[course.copied++];
}

}  // namespace understudy::link
