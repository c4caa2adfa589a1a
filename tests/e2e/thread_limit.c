/* A library for LD_PRELOAD that limits the threads of a process to the number in the file
 * $THREAD_LIMIT_FILE. Unlike RLIMIT_NPROC, it applies to root, and counts no other process. */

#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

/* Returns the number after the first `prefix` that starts a line of the file `path`. */
static long read_number(const char* path, const char* prefix) {
  char line[256] = "";
  FILE* file = fopen(path, "re");
  if (file == NULL) {
    abort();
  }
  while (fgets(line, sizeof(line), file) != NULL && strstr(line, prefix) != line) {
  }
  (void)fclose(file);
  return strtol(line + strlen(prefix), NULL, 10);
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): glibc uses reserved names.
int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*function)(void*),
                   void* argument) {
  if (read_number("/proc/self/status", "Threads:") >=
      read_number(getenv("THREAD_LIMIT_FILE"), "")) {
    return EAGAIN;
  }
  int (*create_thread)(pthread_t*, const pthread_attr_t*, void* (*)(void*), void*) = NULL;
  *(void**)&create_thread = dlsym(RTLD_NEXT, "pthread_create");
  return create_thread(thread, attributes, function, argument);
}
