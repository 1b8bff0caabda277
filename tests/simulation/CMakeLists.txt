add_subdirectory(runtime)
add_subdirectory(cluster)
add_subdirectory(checks)
add_subdirectory(campaign)
