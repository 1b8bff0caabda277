#include <gmock/gmock.h>

#include "gateway/request/object_headers.h"
#include "gateway/request/preconditions.h"
#include "gateway/s3/xml_requests.h"
#include "gateway/s3/xml_writer.h"
#include "http/text_encoding.h"
#include "unit/gateway/test_requests.h"

namespace reckon::gateway {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::Pair;

TEST(RequestTarget, DecodesPlusAsSpaceOnlyInTheQuery) {
  const RequestTarget target = parse_request_target("/b/../a+b%20%25?x=a+b%2B=&&flag").value();
  EXPECT_EQ(target.path, "/b/../a+b %");
  EXPECT_THAT(Fields(target.query.begin(), target.query.end()),
              ElementsAre(Pair("x", "a b+="), Pair("flag", "")));
  for (const char* invalid : {"/%", "/%4", "/%4g", "/%%41", "/%-1", "/?a=%"}) {
    EXPECT_EQ(get_code(parse_request_target(invalid)), "InvalidURI") << invalid;
  }
}

TEST(TextEncoding, RoundTripsEveryByte) {
  std::string bytes;
  for (int value = 0; value < 256; ++value) bytes += static_cast<char>(value);
  EXPECT_EQ(decode_percent(encode_percent(bytes)), bytes);
}

TEST(TextEncoding, ParsesAndFormatsDates) {
  const HttpTime time = parse_amz_date("20240229T235901Z").value();
  EXPECT_EQ(format_http_date(time), "Thu, 29 Feb 2024 23:59:01 GMT");
  EXPECT_EQ(format_iso_date(time + 42ms), "2024-02-29T23:59:01.042Z");
  EXPECT_EQ(parse_http_date(format_http_date(time)), time);
  EXPECT_EQ(parse_http_date("Thursday, 29-Feb-24 23:59:01 GMT"), time);
  EXPECT_EQ(parse_http_date("Fri Mar  1 00:00:01 2024"), time + 1min);
  for (const char* invalid :
       {"", "infinite-future", "20230229T000000Z", "20240101T250000Z", "20240101T000000"}) {
    EXPECT_FALSE(parse_amz_date(invalid)) << invalid;
    EXPECT_FALSE(parse_http_date(invalid)) << invalid;
  }
}

TEST(Range, ResolvesAgainstTheSize) {
  const auto resolve_range = [](const char* header) { return parse_range(header).resolve(10); };
  EXPECT_THAT(resolve_range("bytes=2-4"), FieldsAre(2, 3));
  EXPECT_THAT(resolve_range("bytes=9-"), FieldsAre(9, 1));
  EXPECT_THAT(resolve_range("bytes=-3"), FieldsAre(7, 3));
  EXPECT_EQ(resolve_range("bytes=10-").length, 0);
  EXPECT_EQ(resolve_range("bytes=-0").length, 0);
  for (const char* whole :
       {"", "bytes=-99", "bytes=0-18446744073709551615", "bytes=4-2", "bytes=a-3", "bytes=-",
        "bytes=3", "items=1-2", "bytes=0-1,4-5", "bytes=0-,-1"}) {
    EXPECT_THAT(resolve_range(whole), FieldsAre(0, 10)) << whole;
  }
}

TEST(ReadConditions, EtagsTakePrecedenceOverDates) {
  const ObjectStat stat{.modified_time = HttpTime(1000s), .tag = std::string(32, 'a')};
  const std::string etag = format_etag(stat);
  const std::string earlier_date = format_http_date(HttpTime(999s));
  const std::string later_date = format_http_date(HttpTime(1001s));
  using enum ReadCondition;
  const std::vector<std::pair<Fields, ReadCondition>> cases{
      {{{"if-match", "\"x\", " + etag}, {"if-unmodified-since", earlier_date}}, Holds},
      {{{"if-none-match", "\"x\""}, {"if-modified-since", later_date}}, Holds},
      {{{"if-modified-since", "not a date"}}, Holds},
      {{{"if-none-match", "W/" + etag}}, NotModified},
      {{{"if-match", "W/" + etag}}, Failed},
  };
  for (const auto& [headers, expected] : cases) {
    EXPECT_EQ(evaluate_read_conditions(make_fields(headers), "", stat), expected)
        << headers[0].second;
  }
}

TEST(ObjectHeaders, NativeMetadataCannotAddHeaders) {
  FieldList headers;
  add_metadata_headers(
      headers, {{"Content-Type", "a\r\nb"}, {"bad name\r\n", "x"}, {"set-cookie", "é"}}, {});
  EXPECT_THAT(Fields(headers.begin(), headers.end()),
              ElementsAre(Pair("content-type", "=?UTF-8?B?YQ0KYg==?="),
                          Pair("x-amz-meta-set-cookie", "=?UTF-8?B?w6k=?="),
                          Pair("x-amz-missing-meta", "1")));
  EXPECT_EQ(format_etag({.version = 10, .tag = "a\r\nb"}),
            R"("000000000000000a0000000000000000-1")");
}

TEST(Xml, EscapesText) {
  XmlWriter xml("Root", "");
  xml.add_text("Key", "</Key>&\r\né\x01\xff");
  EXPECT_THAT(xml.finish_response().text,
              HasSubstr("<Root><Key>&lt;/Key&gt;&amp;&#13;\né\uFFFD\uFFFD</Key></Root>"));
}

TEST(Xml, DeleteDocumentKeepsKeysExact) {
  const auto parse_object = [](std::string_view content) {
    return parse_delete_document(
        fmt::format("\uFEFF<Delete>\r\n <Object>{}</Object></Delete>", content));
  };
  EXPECT_EQ(parse_object("<Key> </Key>")->entries[0].key, " ");
  EXPECT_EQ(parse_object("<Key>a&amp;<![CDATA[<b>]]><!-- -->&#xD;</Key>")->entries[0].key,
            "a&<b>\r");
  EXPECT_EQ(get_code(parse_object("<Key>a&#0;b</Key>")), "MalformedXML");
  EXPECT_EQ(get_code(parse_object("<Key>a&#4294967296;b</Key>")), "MalformedXML");
  EXPECT_EQ(get_code(parse_object("<Key>a")), "MalformedXML");
  EXPECT_EQ(get_code(parse_object("<Key>a</Key><VersionId>1</VersionId>")), "InvalidArgument");
  EXPECT_EQ(get_code(parse_object("<Key>a</Key><Size>1</Size>")), "NotImplemented");
}

TEST(Xml, RejectsEmptyAndDeeplyNestedDocuments) {
  EXPECT_EQ(get_code(parse_delete_document("<Delete/>")), "MalformedXML");
  EXPECT_EQ(get_code(parse_completion_document("<CompleteMultipartUpload/>")), "MalformedXML");
  std::string nested;
  for (const char* tag : {"<Delete>", "</Delete>"}) {
    for (int depth = 0; depth < 100'000; ++depth) nested += tag;
  }
  EXPECT_EQ(get_code(parse_delete_document(nested)), "NotImplemented");
}

}  // namespace
}  // namespace reckon::gateway
