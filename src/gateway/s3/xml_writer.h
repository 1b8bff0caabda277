#pragma once

#include "http/http_message.h"

namespace reckon::gateway {

// Returns whether `text` is UTF-8 and has only characters that XML 1.0 can represent.
bool is_xml_text(std::string_view text);

// Builds a response document. pugixml's writer is not used because it leaves a carriage return
// unescaped, which a parser reads as a line feed, so a listing would name the wrong key.
class XmlWriter {
 public:
  // Every document starts with it.
  static constexpr std::string_view kDeclaration = R"(<?xml version="1.0" encoding="UTF-8"?>)";
  static constexpr std::string_view kS3Namespace =
      R"( xmlns="http://s3.amazonaws.com/doc/2006-03-01/")";

  // No `name` or `attributes` is user text. A `name` must outlive its element.
  explicit XmlWriter(std::string_view root_name, std::string_view attributes = kS3Namespace);

  void open_element(std::string_view name, std::string_view attributes = {});
  void close_element();

  // Replaces whatever XML cannot represent with U+FFFD.
  void add_text(std::string_view name, std::string_view text);
  void add_value(std::string_view name, std::integral auto value) {
    add_text(name, fmt::format("{}", value));
  }

  // Adds an element with the ID and DisplayName of an access key.
  void add_user(std::string_view name, std::string_view key_name, std::string_view attributes = {});

  // Closes the open elements.
  HttpResponse finish_response();

 private:
  std::string document_{kDeclaration};
  std::vector<std::string_view> open_names_;
};

}  // namespace reckon::gateway
