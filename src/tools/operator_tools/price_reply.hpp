// Finds prices in a source's JSON reply. A row is selected by its symbol, and never by its index.
#pragma once

#include <boost/json/value.hpp>
#include <map>

#include "operator_tools/feeder_config.hpp"

namespace tuvalo::operator_tools {

// The pointers refer into the PriceReply.
struct Quote {
  double usd = 0;  // after the exponent, the multiplier and the divisor
  const boost::json::value* price = nullptr;
  const boost::json::value* time = nullptr;  // null without `time_pointer`
};

class PriceReply {
 public:
  // `source` must outlive the result.
  [[nodiscard]] static Result<PriceReply> parse(const PriceSource& source, std::string_view body);

  [[nodiscard]] Result<Quote> read_quote(const PriceField& field) const;

 private:
  PriceReply(const PriceSource& source, boost::json::value rows);

  Result<const boost::json::value*> find_row(const std::string& symbol) const;

  const PriceSource* source_;
  boost::json::value rows_;
  std::multimap<std::string, size_t> row_indexes_;  // by symbol, if the source has `symbol_pointer`
};

}  // namespace tuvalo::operator_tools
