#include "service/metrics.h"

#include <fmt/format.h>

namespace understudy::service {
namespace {

std::string escaped(std::string_view value) {
  std::string result;
  for (const char character : value) {
    if (character == '\\' || character == '"' || character == '\n') result += '\\';
    result += character == '\n' ? 'n' : character;
  }
  return result;
}

std::string sample(std::string_view name, std::string_view suffix, const Metrics::Labels& labels,
                   double value) {
  std::vector<std::string> pairs;
  for (const auto& [label, text] : labels) {
    pairs.push_back(fmt::format("{}=\"{}\"", label, escaped(text)));
  }
  return fmt::format("understudy_{}{}{{{}}} {}\n", name, suffix, fmt::join(pairs, ","), value);
}

std::string samples(std::string_view name, Metrics::Labels labels, const Histogram& histogram) {
  std::string text;
  uint64_t count = 0;
  for (size_t i = 0; i < histogram.counts.size(); ++i) {
    const std::string bound = i < Histogram::kBounds.size()
                                  ? fmt::to_string(Histogram::kBounds[i].count() / 1e9)
                                  : "+Inf";
    count += histogram.counts[i];
    labels.emplace_back("le", bound);
    text += sample(name, "_bucket", labels, count);
    labels.pop_back();
  }
  return text + sample(name, "_sum", labels, histogram.sum.count()) +
         sample(name, "_count", labels, count);
}

}  // namespace

void Metrics::gauge(std::string_view name, std::string_view help, const Labels& labels,
                    double value) {
  family("gauge", name, help) += sample(name, "", labels, value);
}

void Metrics::counter(std::string_view name, std::string_view help, const Labels& labels,
                      double value) {
  family("counter", name, help) += sample(name, "", labels, value);
}

void Metrics::histograms(std::string_view name, std::string_view help, const Labels& labels,
                         const StageHistograms& stages) {
  for (const auto& [stage, histogram] : stages) {
    Labels own = labels;
    own.emplace_back("stage", stage);
    family("histogram", name, help) += samples(name, std::move(own), histogram);
  }
}

std::string& Metrics::family(std::string_view type, std::string_view name, std::string_view help) {
  std::string& text = families_[std::string(name)];
  if (text.empty()) {
    text = fmt::format("# HELP understudy_{0} {1}\n# TYPE understudy_{0} {2}\n", name, help, type);
  }
  return text;
}

std::string Metrics::text() const {
  std::string result;
  for (const auto& family : families_) result += family.second;
  return result;
}

}  // namespace understudy::service
