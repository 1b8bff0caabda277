#include "gateway/operations/operations.h"
#include "gateway/request/object_writing.h"
#include "gateway/s3/xml_requests.h"
#include "gateway/s3/xml_writer.h"

namespace reckon::gateway {

ResponseTask handle_get_object_tagging(const S3Request& request) {
  const Result<ObjectStat> stat = co_await stat_object(request, request.path);
  RECKON_CO_RETURN_IF_ERROR(stat);
  XmlWriter xml("Tagging");
  xml.open_element("TagSet");
  for (const auto& [key, value] : find_tags(stat->metadata)) {
    xml.open_element("Tag");
    xml.add_text("Key", key);
    xml.add_text("Value", value);
    xml.close_element();
  }
  co_return xml.finish_response();
}

ResponseTask handle_put_object_tagging(const S3Request& request) {
  const S3Result<std::string> tags =
      (co_await request.read_document()).and_then(parse_tagging_document).and_then(encode_tags);
  RECKON_CO_RETURN_IF_ERROR(tags);
  RECKON_CO_RETURN_IF_ERROR(co_await set_metadata_entry(request, kTaggingName, *tags));
  co_return HttpResponse();
}

ResponseTask handle_delete_object_tagging(const S3Request& request) {
  RECKON_CO_RETURN_IF_ERROR(co_await set_metadata_entry(request, kTaggingName, ""));
  co_return HttpResponse{.status = 204};
}

}  // namespace reckon::gateway
