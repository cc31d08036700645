// Makes every kind of timed wait, and checks its result and its duration.
//
// Usage: timed_waits TIMEOUT_MS TOLERANCE_MS. It also passes on the real clock, given a tolerance.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <mqueue.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/select.h>
#include <sys/sem.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define SECOND 1000000000L
// musl has no headers of the kernel.
enum { FUTEX_WAIT = 0, FUTEX_LOCK_PI = 6, FUTEX_WAIT_BITSET = 9, FUTEX_CLOCK_REALTIME = 256, FUTEX_32 = 2 };
enum { EPOLL_PWAIT2_NUMBER = 441, FUTEX_WAITV_NUMBER = 449 };

#define CHECK(condition)                                                           \
    if (!(condition)) {                                                            \
        fprintf(stderr, "line %d: %s (errno %d)\n", __LINE__, #condition, errno); \
        exit(1);                                                                   \
    }

// `call` must return `expected`, a negative errno for a failure, `timeout_count` timeouts after the last check.
// On the virtual clock, it takes `rounding_count` milliseconds more: one for each wait that has reached its timeout.
#define CHECK_ROUNDED(call, expected, timeout_count, rounding_count) \
    check_wait(#call, (call), expected, timeout_count, rounding_count)
#define CHECK_WAIT(call, expected, timeout_count) CHECK_ROUNDED(call, expected, timeout_count, timeout_count > 0)

static long timeout_ns, tolerance_ns, rounding_ns, last_check_ns;
static int timeout_ms, futex_word, pipe_ends[2];
static volatile sig_atomic_t signal_code, signal_value;

static long to_nanoseconds(struct timespec time) { return time.tv_sec * SECOND + time.tv_nsec; }

static struct timespec to_timespec(long time_ns) { return (struct timespec){time_ns / SECOND, time_ns % SECOND}; }

static long read_clock_ns(clockid_t clock) {
    struct timespec time;
    CHECK(clock_gettime(clock, &time) == 0);
    return to_nanoseconds(time);
}

static struct timespec *get_timeout(int timeout_count) {
    static struct timespec timeout;
    timeout = to_timespec(timeout_count * timeout_ns);
    return &timeout;
}

static struct timespec *get_deadline(clockid_t clock, int timeout_count) {
    static struct timespec deadline;
    deadline = to_timespec(read_clock_ns(clock) + timeout_count * timeout_ns);
    return &deadline;
}

static int is_near(long duration_ns, int timeout_count) {
    return labs(duration_ns - timeout_count * timeout_ns) <= tolerance_ns;
}

static void check_wait(const char *call, long result, long expected, int timeout_count, int rounding_count) {
    if (result == -1) result = -errno;
    long elapsed_ns = read_clock_ns(CLOCK_MONOTONIC) - last_check_ns - rounding_count * rounding_ns;
    if (result != expected || elapsed_ns < timeout_count * timeout_ns || !is_near(elapsed_ns, timeout_count)) {
        fprintf(stderr, "%s returned %ld after %ld ns\n", call, result, elapsed_ns);
        exit(1);
    }
    last_check_ns += elapsed_ns + rounding_count * rounding_ns;
}

static void record_signal(int signal, siginfo_t *information, void *context) {
    signal_code = information->si_code;
    signal_value = information->si_value.sival_int;
}

// A child sends `signal` after one timeout. For 0, it writes to the pipe instead.
static void schedule_event(int signal) {
    if (fork() != 0) return;
    nanosleep(get_timeout(1), NULL);
    _exit(signal ? kill(getppid(), signal) : write(pipe_ends[1], "x", 1) != 1);
}

static void check_clocks(void) {
    clockid_t clocks[] = {CLOCK_MONOTONIC, CLOCK_MONOTONIC_RAW, CLOCK_MONOTONIC_COARSE, CLOCK_BOOTTIME, CLOCK_REALTIME};
    for (int index = 0; index < 5; index++) {
        struct timespec end_time;
        long start_ns = read_clock_ns(clocks[index]);
        CHECK_WAIT(syscall(SYS_nanosleep, get_timeout(1), NULL), 0, 1);
        CHECK(syscall(SYS_clock_gettime, clocks[index], &end_time) == 0);
        CHECK(is_near(to_nanoseconds(end_time) - start_ns - rounding_ns, 1));
    }
    for (clockid_t clock = CLOCK_REALTIME; clock <= CLOCK_MONOTONIC; clock++) {
        CHECK_WAIT(clock_nanosleep(clock, 0, get_timeout(1), NULL), 0, 1);
        CHECK_WAIT(clock_nanosleep(clock, TIMER_ABSTIME, get_deadline(clock, 1), NULL), 0, 1);
        CHECK_WAIT(clock_nanosleep(clock, TIMER_ABSTIME, get_deadline(clock, -1), NULL), 0, 0);
    }
    // On the real clock, these block for the timer slack, during which the sandbox would look idle.
    for (int index = 0; index < 200; index++) {
        CHECK_WAIT(nanosleep(get_timeout(0), NULL), 0, 0);
        CHECK_WAIT(syscall(SYS_futex, &futex_word, FUTEX_WAIT, 0, get_timeout(0)), -ETIMEDOUT, 0);
    }
    CHECK_WAIT(nanosleep(get_timeout(-1), NULL), -EINVAL, 0);
    CHECK_WAIT(syscall(SYS_nanosleep, 8, NULL), -EFAULT, 0);
}

static void check_descriptor_waits(void) {
    struct pollfd request = {pipe_ends[0], POLLIN, POLLIN};
    CHECK_WAIT(poll(&request, 1, timeout_ms), 0, 1);
    CHECK(request.revents == 0);

    sigset_t mask;
    sigfillset(&mask);
    struct epoll_event event = {EPOLLIN};
    int epoll = epoll_create1(0);
    CHECK(epoll_ctl(epoll, EPOLL_CTL_ADD, pipe_ends[0], &event) == 0);
    CHECK_WAIT(ppoll(&request, 1, get_timeout(1), &mask), 0, 1);
    CHECK_WAIT(epoll_wait(epoll, &event, 1, timeout_ms), 0, 1);
    CHECK_WAIT(epoll_pwait(epoll, &event, 1, timeout_ms, &mask), 0, 1);
    CHECK_WAIT(syscall(EPOLL_PWAIT2_NUMBER, epoll, &event, 1, get_timeout(1), NULL, 0), 0, 1);
    CHECK_WAIT(pselect(0, NULL, NULL, NULL, get_timeout(1), &mask), 0, 1);
    CHECK(sigprocmask(SIG_BLOCK, NULL, &mask) == 0 && !sigismember(&mask, SIGUSR1));

    fd_set set;
    FD_ZERO(&set);
    FD_SET(pipe_ends[0], &set);
    struct timeval timeout = {3 * timeout_ns / SECOND, 3 * timeout_ns % SECOND / 1000};
    CHECK_WAIT(syscall(SYS_select, pipe_ends[0] + 1, &set, NULL, NULL, &timeout), 0, 3);
    CHECK(!FD_ISSET(pipe_ends[0], &set) && timeout.tv_sec == 0 && timeout.tv_usec == 0);
}

static void check_synchronization(void) {
    struct { uint64_t value; int *address; uint64_t flags; } waiter = {0, &futex_word, FUTEX_32};
    int wall_wait = FUTEX_WAIT_BITSET | FUTEX_CLOCK_REALTIME;
    CHECK_WAIT(syscall(SYS_futex, &futex_word, FUTEX_WAIT, 0, get_timeout(1)), -ETIMEDOUT, 1);
    CHECK_WAIT(syscall(SYS_futex, &futex_word, FUTEX_WAIT, 1, get_timeout(1)), -EAGAIN, 0);
    CHECK_WAIT(syscall(SYS_futex, &futex_word, FUTEX_WAIT_BITSET, 0, get_deadline(CLOCK_MONOTONIC, 1), 0, -1), -ETIMEDOUT, 1);
    CHECK_WAIT(syscall(SYS_futex, &futex_word, wall_wait, 0, get_deadline(CLOCK_REALTIME, 1), 0, -1), -ETIMEDOUT, 1);
    CHECK_WAIT(syscall(FUTEX_WAITV_NUMBER, &waiter, 1, 0, get_deadline(CLOCK_MONOTONIC, 1), CLOCK_MONOTONIC), -ETIMEDOUT, 1);

    int lock_owner = fork();
    if (lock_owner == 0) pause();
    int lock_word = lock_owner;
    CHECK_WAIT(syscall(SYS_futex, &lock_word, FUTEX_LOCK_PI, 0, get_deadline(CLOCK_REALTIME, 1)), -ETIMEDOUT, 1);
    CHECK(kill(lock_owner, SIGKILL) == 0 && wait(NULL) == lock_owner);

    sem_t semaphore;
    pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    pthread_cond_t condition = PTHREAD_COND_INITIALIZER;
    CHECK(sem_init(&semaphore, 0, 0) == 0 && pthread_mutex_lock(&mutex) == 0);
    CHECK_WAIT(sem_timedwait(&semaphore, get_deadline(CLOCK_REALTIME, 1)), -ETIMEDOUT, 1);
    CHECK_WAIT(pthread_cond_timedwait(&condition, &mutex, get_deadline(CLOCK_REALTIME, 1)), ETIMEDOUT, 1);

    sigset_t no_signals;
    sigemptyset(&no_signals);
    struct sembuf decrement = {.sem_op = -1};
    struct mq_attr attributes = {.mq_maxmsg = 1, .mq_msgsize = 1};
    mqd_t queue = mq_open("/queue", O_CREAT | O_RDWR, 0600, &attributes);
    char message;
    CHECK_WAIT(sigtimedwait(&no_signals, NULL, get_timeout(1)), -EAGAIN, 1);
    CHECK_WAIT(semtimedop(semget(IPC_PRIVATE, 1, 0600), &decrement, 1, get_timeout(1)), -EAGAIN, 1);
    CHECK_WAIT(mq_timedreceive(queue, &message, 1, NULL, get_deadline(CLOCK_REALTIME, 1)), -ETIMEDOUT, 1);
}

static void check_timerfds(void) {
    uint64_t expiration_count;
    for (clockid_t clock = CLOCK_REALTIME; clock <= CLOCK_MONOTONIC; clock++) {
        int timerfd = timerfd_create(clock, 0);
        CHECK(timerfd_settime(timerfd, 0, &(struct itimerspec){.it_value = *get_timeout(1)}, NULL) == 0);
        CHECK_ROUNDED(read(timerfd, &expiration_count, 8), 8, 1, 0);
        struct itimerspec setting = {.it_value = *get_deadline(clock, 2)};
        CHECK(timerfd_settime(timerfd, TFD_TIMER_ABSTIME, &setting, NULL) == 0);
        CHECK_ROUNDED(read(timerfd, &expiration_count, 8), 8, 2, 0);
        CHECK(expiration_count == 1 && close(timerfd) == 0);
    }
}

// The remaining checks depend on the order of two timers, so they need a clock that waits for the program.

static void check_periodic_timerfd(void) {
    uint64_t expiration_count;
    int timerfd = timerfd_create(CLOCK_MONOTONIC, 0), copy = dup(timerfd);
    struct itimerspec setting = {*get_timeout(2), *get_timeout(2)}, old_setting;
    CHECK(timerfd_settime(copy, 0, &(struct itimerspec){.it_value = *get_timeout(1)}, NULL) == 0);
    CHECK(timerfd_settime(timerfd, 0, &setting, &old_setting) == 0);
    CHECK(is_near(to_nanoseconds(old_setting.it_value), 1) && to_nanoseconds(old_setting.it_interval) == 0);
    CHECK_WAIT(nanosleep(get_timeout(7), NULL), 0, 7);
    CHECK(read(timerfd, &expiration_count, 8) == 8 && expiration_count == 3);
    CHECK(timerfd_gettime(copy, &setting) == 0);
    CHECK(is_near(to_nanoseconds(setting.it_value) + rounding_ns, 1) && is_near(to_nanoseconds(setting.it_interval), 2));
    // A closed timer must not fire the one that gets its descriptor.
    CHECK(close(copy) == 0 && close(timerfd) == 0 && timerfd_create(CLOCK_MONOTONIC, 0) == timerfd);
    CHECK_WAIT(poll(&(struct pollfd){timerfd, POLLIN}, 1, 4 * timeout_ms), 0, 4);
}

static void check_interruptions(void) {
    struct pollfd request = {pipe_ends[0], POLLIN};
    struct timespec remaining_time;
    // SIGWINCH and the child's SIGCHLD are ignored, but wake a traced thread.
    schedule_event(SIGWINCH);
    CHECK_WAIT(nanosleep(get_timeout(3), NULL), 0, 3);
    schedule_event(SIGWINCH);
    CHECK_WAIT(poll(&request, 1, 3 * timeout_ms), 0, 3);
    schedule_event(SIGWINCH);
    CHECK_WAIT(ppoll(&request, 1, get_timeout(3), NULL), 0, 3);
    schedule_event(SIGWINCH);
    CHECK_WAIT(pselect(0, NULL, NULL, NULL, get_timeout(3), NULL), 0, 3);
    schedule_event(SIGWINCH);
    CHECK_WAIT(syscall(SYS_futex, &futex_word, FUTEX_WAIT, 0, get_timeout(3)), -ETIMEDOUT, 3);

    // The handler has SA_RESTART, which timed waits ignore.
    schedule_event(SIGUSR1);
    CHECK_WAIT(nanosleep(get_timeout(3), &remaining_time), -EINTR, 1);
    CHECK_ROUNDED(nanosleep(&remaining_time, NULL), 0, 2, 0);
    schedule_event(SIGUSR1);
    CHECK_WAIT(syscall(SYS_futex, &futex_word, FUTEX_WAIT, 0, get_timeout(3)), -EINTR, 1);
    schedule_event(SIGUSR1);
    CHECK_WAIT(pselect(0, NULL, NULL, NULL, get_timeout(3), NULL), -EINTR, 1);
    // A retry with the same registers is a new call.
    schedule_event(SIGUSR1);
    while (poll(&request, 1, 3 * timeout_ms) != 0) {}
    CHECK_ROUNDED(errno, EINTR, 4, 2);

    schedule_event(0);
    remaining_time = *get_timeout(3);
    CHECK_WAIT(syscall(SYS_ppoll, &request, 1, &remaining_time, NULL, 0), 1, 1);
    CHECK(request.revents == POLLIN && is_near(to_nanoseconds(remaining_time) + rounding_ns, 2));
}

static void post_semaphore(union sigval value) { sem_post(value.sival_ptr); }

static void check_signal_timers(void) {
    struct timeval timeout = {timeout_ns / SECOND, timeout_ns % SECOND / 1000};
    struct itimerval alarm_setting = {timeout, timeout};
    CHECK(alarm(7) == 0 && alarm(0) == 7 && setitimer(ITIMER_REAL, &alarm_setting, NULL) == 0);
    CHECK_ROUNDED(pause(), -EINTR, 1, 0);
    CHECK_ROUNDED(nanosleep(get_timeout(3), NULL), -EINTR, 1, 0);
    CHECK(getitimer(ITIMER_REAL, &alarm_setting) == 0 && timercmp(&alarm_setting.it_value, &timeout, ==));
    CHECK(alarm(0) > 0);

    timer_t timer;
    struct itimerspec setting = {.it_value = *get_deadline(CLOCK_MONOTONIC, 3)};
    struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGUSR1, .sigev_value.sival_int = 42};
    CHECK(timer_create(CLOCK_MONOTONIC, &event, &timer) == 0);
    CHECK(timer_settime(timer, TIMER_ABSTIME, &setting, NULL) == 0);
    CHECK_WAIT(nanosleep(get_timeout(2), NULL), 0, 2);
    CHECK(timer_gettime(timer, &setting) == 0 && is_near(to_nanoseconds(setting.it_value) + rounding_ns, 1));
    CHECK_ROUNDED(pause(), -EINTR, 1, -1);
    CHECK(signal_code == SI_TIMER && signal_value == 42);

    static sem_t semaphore;
    event = (struct sigevent){.sigev_notify = SIGEV_THREAD, .sigev_value.sival_ptr = &semaphore};
    event.sigev_notify_function = post_semaphore;
    CHECK(sem_init(&semaphore, 0, 0) == 0 && timer_create(CLOCK_REALTIME, &event, &timer) == 0);
    CHECK(timer_settime(timer, 0, &setting, NULL) == 0);
    CHECK_ROUNDED(sem_wait(&semaphore), 0, 1, -1);
}

int main(int argument_count, char **arguments) {
    timeout_ms = atoi(arguments[1]);
    timeout_ns = timeout_ms * (SECOND / 1000);
    tolerance_ns = atol(arguments[2]) * (SECOND / 1000);
    rounding_ns = tolerance_ns == 0 ? SECOND / 1000 : 0;
    last_check_ns = read_clock_ns(CLOCK_MONOTONIC);
    struct sigaction action = {.sa_sigaction = record_signal, .sa_flags = SA_SIGINFO | SA_RESTART};
    CHECK(sigaction(SIGUSR1, &action, NULL) == 0 && sigaction(SIGALRM, &action, NULL) == 0 && pipe(pipe_ends) == 0);
    check_clocks();
    check_descriptor_waits();
    check_synchronization();
    check_timerfds();
    if (tolerance_ns == 0) {
        check_periodic_timerfd();
        check_interruptions();
        check_signal_timers();
    }
    puts("passed");
}
