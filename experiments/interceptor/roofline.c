// The least CPU time that one call at a time can cost: the interceptor's system calls and message
// sizes, with no parsing. See journal/interceptor.md.
//
// Usage: cc -O2 roofline.c -o roofline && ./roofline direct|relay|colocated
//
// direct: the server answers, as it would with pushed recordings. relay: it asks a worker process.
// colocated: as relay, with the server and the worker on one CPU.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <sched.h>
#include <stdbool.h>
#include <stdio.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { CALL_COUNT = 20000, REQUEST_BYTES = 700, RESPONSE_BYTES = 1300 };
static char buffer[65536];

static long check_result(long result) {
    if (result < 0) err(1, "system call");
    return result;
}

static void watch_descriptor(int poller, int descriptor) {
    struct epoll_event event = {.events = EPOLLIN | EPOLLET};
    check_result(epoll_ctl(poller, EPOLL_CTL_ADD, descriptor, &event));
}

static void receive_message(int poller, int descriptor) {
    struct epoll_event event;
    check_result(epoll_wait(poller, &event, 1, -1));
    check_result(read(descriptor, buffer, sizeof buffer));
}

static void print_cpu_time(const char *name) {
    struct timespec time;
    clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
    printf("%s %.1f us per call; ", name, (time.tv_sec * 1e6 + time.tv_nsec / 1e3) / CALL_COUNT);
}

static void run_client(const struct sockaddr_in *address) {
    int stream = check_result(socket(AF_INET, SOCK_STREAM, 0));
    check_result(connect(stream, (const struct sockaddr *)address, sizeof *address));
    for (int index = 0; index < CALL_COUNT; index++) {
        check_result(write(stream, buffer, REQUEST_BYTES));
        check_result(read(stream, buffer, sizeof buffer));
    }
}

static void run_worker(int channel) {
    int poller = check_result(epoll_create1(0));
    watch_descriptor(poller, channel);
    for (int index = 0; index < CALL_COUNT; index++) {
        receive_message(poller, channel);
        check_result(write(channel, buffer, RESPONSE_BYTES));
    }
    print_cpu_time("worker");
}

static void run_server(int stream, int channel, bool has_worker) {
    int poller = check_result(epoll_create1(0));
    watch_descriptor(poller, stream);
    watch_descriptor(poller, channel);
    for (int index = 0; index < CALL_COUNT; index++) {
        receive_message(poller, stream);
        if (has_worker) {
            check_result(write(channel, buffer, REQUEST_BYTES));
            receive_message(poller, channel);
        }
        check_result(write(stream, buffer, RESPONSE_BYTES));
    }
    while (wait(NULL) > 0) {}
    print_cpu_time("server");
}

int main(int argument_count, char **arguments) {
    if (argument_count != 2) errx(2, "usage: roofline direct|relay|colocated");
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t length = sizeof address;
    int listener = check_result(socket(AF_INET, SOCK_STREAM, 0)), channels[2];
    check_result(bind(listener, (struct sockaddr *)&address, length));
    check_result(listen(listener, 1));
    check_result(getsockname(listener, (struct sockaddr *)&address, &length));
    check_result(socketpair(AF_UNIX, SOCK_STREAM, 0, channels));
    if (check_result(fork()) == 0) {
        run_client(&address);
        return 0;
    }
    if (strcmp(arguments[1], "colocated") == 0) {
        cpu_set_t cpus;
        CPU_ZERO(&cpus);
        CPU_SET(sched_getcpu(), &cpus);
        check_result(sched_setaffinity(0, sizeof cpus, &cpus));
    }
    bool has_worker = strcmp(arguments[1], "direct") != 0;
    if (has_worker && check_result(fork()) == 0) {
        run_worker(channels[1]);
        return 0;
    }
    run_server(check_result(accept(listener, NULL, NULL)), channels[0], has_worker);
    puts(arguments[1]);
}
