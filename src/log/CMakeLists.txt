mpdgram_add_module(log
  SOURCES commit_codec.cpp durable_file.cpp epoch_store.cpp file_search.cpp frame.cpp
          log_writer.cpp segment_directory.cpp segment_reader.cpp segment_writer.cpp state_lock.cpp
  DEPENDS mpdgram_io)
