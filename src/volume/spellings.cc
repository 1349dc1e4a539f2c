#include "volume/spellings.h"

#include <linux/limits.h>

#include <algorithm>

#include "base/codec.h"
#include "base/paths.h"

namespace understudy::volume {
namespace {

// Of the root, which neither the server nor a view shows.
constexpr std::string_view kAttribute = "understudy.spellings";
// A link may lead somewhere new at every start.
constexpr size_t kMostPlaces = 16;

bool overlap(const std::string& one, const std::string& other) {
  return path_below(one, other) || path_below(other, one);
}

// If `place`, a name of the source, overlaps `name`, one of the newcomer.
std::optional<Respelling> match(const Spelling& source, const std::string& place,
                                const Newcomer& newcomer, const std::string& name) {
  if (!overlap(place, name)) return std::nullopt;
  const std::string in_source(path_below(place, name).value_or(""));
  const std::string in_newcomer(path_below(name, place).value_or(""));
  Respelling found{source.folder, source.folder + in_source, {newcomer.folder + in_newcomer}};
  found.to.places = {newcomer.place + in_newcomer, found.from};
  for (const std::string& earlier : source.places) found.to.places.push_back(earlier + in_source);
  return found;
}

// A source that has led to several places goes to the latest that is wanted.
std::vector<Respelling> offers_of(const Spelling& source, const std::vector<Newcomer>& newcomers,
                                  const std::vector<std::string>& data) {
  std::vector<Respelling> offers;
  for (const Newcomer& newcomer : newcomers) {
    if (auto own = match(source, source.folder, newcomer, newcomer.folder)) offers.push_back(*own);
  }
  const size_t own_offers = offers.size();
  for (const std::string& place : source.places) {
    for (const Newcomer& newcomer : newcomers) {
      auto offer = match(source, place, newcomer, newcomer.place);
      if (!offer) offer = match(source, place, newcomer, newcomer.folder);
      const auto keeps_it = [&](const Path& folder) { return overlap(tidy(folder), offer->from); };
      if (offer && std::ranges::none_of(data, keeps_it)) offers.push_back(*offer);
    }
    if (offers.size() > own_offers) break;
  }
  return offers;
}

}  // namespace

Spellings recorded_spellings(FileSystem& files) {
  const FileSystem::Xattrs xattrs = files.xattrs(kRootInode);
  const auto record = xattrs.find(kAttribute);
  return record != xattrs.end() ? decode<Spellings>(record->second) : Spellings();
}

int record_spellings(FileSystem& files, Spellings spellings) {
  while (encode(spellings).size() > XATTR_SIZE_MAX) spellings.pop_back();
  if (recorded_spellings(files) == spellings) return 0;
  return files.set_xattr(kRootInode, kAttribute, encode(spellings), 0,
                         files.attributes(kRootInode).changed);
}

void note_spelling(Spellings& spellings, Spelling latest) {
  if (const auto known = std::ranges::find(spellings, latest.folder, &Spelling::folder);
      known != spellings.end()) {
    std::ranges::move(known->places, std::back_inserter(latest.places));
    spellings.erase(known);
  }
  std::vector<std::string> places;
  for (std::string& place : latest.places) {
    if (places.size() < kMostPlaces && std::ranges::count(places, place) == 0) {
      places.push_back(std::move(place));
    }
  }
  spellings.insert(spellings.begin(), {std::move(latest.folder), std::move(places)});
}

void note_served(Spellings& spellings, const Spellings& served) {
  for (const Spelling& each : served) {
    note_spelling(spellings, each);
    std::erase_if(spellings.front().places, [&](const std::string& place) {
      const auto has_it = [&](const Spelling& other) {
        return other.folder != each.folder &&
               (overlap(place, other.folder) || overlap(place, other.places.front()));
      };
      return place != each.places.front() && std::ranges::any_of(served, has_it);
    });
  }
}

std::vector<Respelling> plan_respellings(const Spellings& spellings,
                                         const std::vector<Newcomer>& newcomers,
                                         const std::vector<std::string>& data) {
  std::vector<Respelling> plan;
  for (const Spelling& source : spellings) {
    for (Respelling& offer : offers_of(source, newcomers, data)) {
      const auto supersedes_it = [&](const Respelling& later) {
        return path_below(later.to.folder, offer.to.folder).has_value();
      };
      if (std::ranges::none_of(plan, supersedes_it)) plan.push_back(std::move(offer));
    }
  }
  std::ranges::reverse(plan);
  return plan;
}

}  // namespace understudy::volume
