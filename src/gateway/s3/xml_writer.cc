#include "gateway/s3/xml_writer.h"

#include <boost/locale/utf.hpp>

namespace reckon::gateway {
namespace {

// Removes and returns the first character of `text`. If XML cannot represent it, removes one byte
// and returns nothing.
std::optional<std::string_view> take_xml_character(std::string_view& text) {
  auto end = text.begin();
  const uint32_t code_point = boost::locale::utf::utf_traits<char>::decode(end, text.end());
  const bool is_valid = code_point == '\t' || code_point == '\n' || code_point == '\r' ||
                        (code_point >= 0x20 && code_point <= 0xFFFD) ||
                        (code_point >= 0x10000 && code_point <= 0x10FFFF);
  const std::string_view character(text.begin(), end);
  text.remove_prefix(is_valid ? character.size() : 1);
  return is_valid ? std::optional(character) : std::nullopt;
}

std::string_view escape_character(std::string_view character) {
  switch (character.front()) {
    case '&':
      return "&amp;";
    case '<':
      return "&lt;";
    case '>':
      return "&gt;";
    case '\r':
      return "&#13;";
    default:
      return character;
  }
}

}  // namespace

bool is_xml_text(std::string_view text) {
  while (!text.empty()) {
    if (!take_xml_character(text)) return false;
  }
  return true;
}

XmlWriter::XmlWriter(std::string_view root_name, std::string_view attributes) {
  open_element(root_name, attributes);
}

void XmlWriter::open_element(std::string_view name, std::string_view attributes) {
  document_.append("<").append(name).append(attributes).append(">");
  open_names_.push_back(name);
}

void XmlWriter::close_element() {
  document_.append("</").append(open_names_.back()).append(">");
  open_names_.pop_back();
}

void XmlWriter::add_text(std::string_view name, std::string_view text) {
  open_element(name);
  while (!text.empty()) document_ += escape_character(take_xml_character(text).value_or("\uFFFD"));
  close_element();
}

void XmlWriter::add_user(std::string_view name, std::string_view key_name,
                         std::string_view attributes) {
  open_element(name, attributes);
  add_text("ID", key_name);
  add_text("DisplayName", key_name);
  close_element();
}

HttpResponse XmlWriter::finish_response() {
  while (!open_names_.empty()) close_element();
  HttpResponse response{.text = std::move(document_)};
  response.headers.add_field("Content-Type", "application/xml");
  return response;
}

}  // namespace reckon::gateway
