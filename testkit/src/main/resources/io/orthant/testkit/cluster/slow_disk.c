/* Delays fsync and fdatasync by the milliseconds in the file $ORTHANT_FSYNC_DELAY_DIRECTORY/PID, if it exists. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int call_delayed(const char *function_name, int descriptor) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%d", getenv("ORTHANT_FSYNC_DELAY_DIRECTORY"), getpid());
    FILE *file = fopen(path, "r");
    unsigned delay_millis = 0;
    if (file != NULL) {
        if (fscanf(file, "%u", &delay_millis) == 1 && delay_millis > 0) {
            usleep(delay_millis * 1000);
        }
        fclose(file);
    }
    int (*function)(int) = (int (*)(int))dlsym(RTLD_NEXT, function_name);
    return function(descriptor);
}

int fsync(int descriptor) { return call_delayed("fsync", descriptor); }

int fdatasync(int descriptor) { return call_delayed("fdatasync", descriptor); }
