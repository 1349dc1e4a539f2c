// Figures in the text format of Prometheus.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "service/histogram.h"

namespace understudy::service {

class Metrics {
 public:
  using Labels = std::vector<std::pair<std::string_view, std::string_view>>;

  // Names get the prefix "understudy_". A counter's name ends in "_total".
  void gauge(std::string_view name, std::string_view help, const Labels& labels, double value);
  void counter(std::string_view name, std::string_view help, const Labels& labels, double value);
  // In seconds, with the label "stage".
  void histograms(std::string_view name, std::string_view help, const Labels& labels,
                  const StageHistograms& stages);

  std::string text() const;

 private:
  std::string& family(std::string_view type, std::string_view name, std::string_view help);

  std::map<std::string, std::string> families_;
};

}  // namespace understudy::service
