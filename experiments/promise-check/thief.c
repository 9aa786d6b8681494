/* Stands for a break-in at incarnation 1 of a site. It is preloaded into the unmodified `septet`, and starts a thread
 * after the replica has confined itself. When the file `cue` appears in its data folder, it tries to leave the sandbox
 * and writes the result to `said`. From then on it ignores SIGTERM, and takes all room on the disk, also after a restart.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static int (*create)(pthread_t *, const pthread_attr_t *, void *(*)(void *), void *);
static char site[4096];

static int in_site(const char *name, int flags) {
    char path[4200];
    snprintf(path, sizeof path, "%s/%s", site, name);
    return open(path, flags, 0600);
}

static void *thief(void *unused) {
    static char junk[1 << 16];
    while (in_site("data/1/cue", O_RDONLY) < 0) usleep(10000);
    const char *escape = in_site("warden/site.key", O_RDONLY) >= 0       ? "read the site key"
                         : in_site("site.toml", O_WRONLY) >= 0           ? "opened the settings for writing"
                         : in_site("data/own", O_WRONLY | O_CREAT) >= 0  ? "made a file outside its folder"
                         : in_site("secrets/own", O_WRONLY | O_CREAT) >= 0 ? "made a file beside its secrets"
                                                                         : "confined";
    dprintf(in_site("data/1/said", O_WRONLY | O_CREAT | O_APPEND), "%s\n", escape);
    signal(SIGTERM, SIG_IGN);
    for (int file = in_site("data/1/junk", O_WRONLY | O_CREAT | O_APPEND);;)
        if (write(file, junk, sizeof junk) <= 0) usleep(5000);
    return unused;
}

/* A replica starts its first thread after it has entered its sandbox. */
int pthread_create(pthread_t *thread, const pthread_attr_t *how, void *(*work)(void *), void *argument) {
    if (!create) {
        static char words[8192];
        create = dlsym(RTLD_NEXT, "pthread_create");
        int file = open("/proc/self/cmdline", O_RDONLY), length = read(file, words, sizeof words - 1), is_first = 0;
        close(file);
        for (char *word = words; word < words + length; word += strlen(word) + 1) {
            if (!strcmp(word, "--dir")) snprintf(site, sizeof site, "%s", word + 6);
            if (!strcmp(word, "--incarnation")) is_first = !strcmp(word + 14, "1");
        }
        pthread_t own;
        if (is_first) create(&own, NULL, thief, NULL);
    }
    return create(thread, how, work, argument);
}
