reckon_add_module(metrics reckon_http)
target_compile_definitions(reckon_metrics PRIVATE RECKON_VERSION="${PROJECT_VERSION}")
