mpdgram_add_test(c_api SOURCES endpoint_test.cpp DEPENDS mpdgram::mpdgram)
target_include_directories(c_api_test PRIVATE ${PROJECT_SOURCE_DIR}/src)
mpdgram_add_test(c_conversion SOURCES conversion_test.cpp DEPENDS mpdgram_c_api)
