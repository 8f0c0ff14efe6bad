/*
 * Degrades the disk of this process as the files in $ORTHANT_DISK_FAULT_DIRECTORY say, if they exist: PID.delay has the
 * milliseconds by which fsync and fdatasync are delayed, and PID.free the MiB that statvfs reports as available.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/statvfs.h>
#include <unistd.h>

/* Returns 0 if the fault is not set. */
static unsigned read_setting(const char *suffix) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%d.%s", getenv("ORTHANT_DISK_FAULT_DIRECTORY"), getpid(), suffix);
    FILE *file = fopen(path, "r");
    unsigned value = 0;
    if (file != NULL) {
        if (fscanf(file, "%u", &value) != 1) {
            value = 0;
        }
        fclose(file);
    }
    return value;
}

static int call_delayed(const char *function_name, int descriptor) {
    unsigned delay_millis = read_setting("delay");
    if (delay_millis > 0) {
        usleep(delay_millis * 1000);
    }
    int (*function)(int) = (int (*)(int))dlsym(RTLD_NEXT, function_name);
    return function(descriptor);
}

int fsync(int descriptor) { return call_delayed("fsync", descriptor); }

int fdatasync(int descriptor) { return call_delayed("fdatasync", descriptor); }

int statvfs64(const char *path, struct statvfs64 *status) {
    int (*function)(const char *, struct statvfs64 *) = dlsym(RTLD_NEXT, "statvfs64");
    unsigned free_mebibytes = read_setting("free");
    int result = function(path, status);
    if (result == 0 && free_mebibytes > 0) {
        status->f_bavail = ((unsigned long long)free_mebibytes << 20) / status->f_frsize;
    }
    return result;
}
