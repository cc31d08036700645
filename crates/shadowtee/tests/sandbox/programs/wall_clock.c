// Uses every interface to the wall clock. Prints "read NAME SECONDS" for each way to read it, and
// "wait NAME MILLISECONDS" for each wait until 50 ms from now.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <mqueue.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>

#define WAIT_NS 50000000
#define NS_PER_SECOND 1000000000
#define SYSCALL_FUTEX_WAITV 449
#define SYSCALL_FUTEX_WAIT 455
#define FUTEX_LOCK_PI 6
#define FUTEX_WAIT_BITSET 9
#define FUTEX_LOCK_PI2 13
#define FUTEX_CLOCK_REALTIME 256
#define FUTEX2_SIZE_U32 2

#define CHECK(condition) \
    if (!(condition)) fprintf(stderr, "line %d: %s: errno %d\n", __LINE__, #condition, errno), exit(1)

static struct timespec start_time, deadline, original_deadline;

static void start_wait(clockid_t clock) {
    clock_gettime(CLOCK_MONOTONIC, &start_time);
    clock_gettime(clock, &deadline);
    deadline.tv_nsec += WAIT_NS;
    deadline.tv_sec += deadline.tv_nsec / NS_PER_SECOND;
    deadline.tv_nsec %= NS_PER_SECOND;
    original_deadline = deadline;
}

static void finish_wait(const char *name) {
    struct timespec end_time;
    clock_gettime(CLOCK_MONOTONIC, &end_time);
    CHECK(memcmp(&deadline, &original_deadline, sizeof deadline) == 0);
    long elapsed_ns = (end_time.tv_sec - start_time.tv_sec) * NS_PER_SECOND + end_time.tv_nsec - start_time.tv_nsec;
    printf("wait %s %ld\n", name, elapsed_ns / 1000000);
}

static void print_readings(void) {
    struct timespec time_spec;
    struct timeval time_value;
    clockid_t clocks[] = {CLOCK_REALTIME, CLOCK_REALTIME_COARSE, CLOCK_REALTIME_ALARM, CLOCK_TAI};
    for (int index = 0; index < 4; index++) {
        CHECK(clock_gettime(clocks[index], &time_spec) == 0);
        printf("read clock_gettime_%d %ld\n", clocks[index], time_spec.tv_sec);
        CHECK(syscall(SYS_clock_gettime, clocks[index], &time_spec) == 0);
        printf("read raw_clock_gettime_%d %ld\n", clocks[index], time_spec.tv_sec);
    }
    CHECK(gettimeofday(&time_value, NULL) == 0 && time_value.tv_usec < 1000000);
    printf("read gettimeofday %ld\n", time_value.tv_sec);
    CHECK(syscall(SYS_gettimeofday, &time_value, NULL) == 0 && time_value.tv_usec < 1000000);
    printf("read raw_gettimeofday %ld\n", time_value.tv_sec);
    time_t seconds;
    time_t result = time(&seconds);
    CHECK(result == seconds);
    printf("read time %ld\n", time(NULL));
    printf("read raw_time %ld\n", syscall(SYS_time, NULL));
    CHECK(syscall(SYS_clock_gettime, CLOCK_REALTIME, "a read-only string") < 0 && errno == EFAULT);
    CHECK(syscall(SYS_clock_nanosleep, CLOCK_REALTIME, TIMER_ABSTIME, 8, NULL) < 0 && errno == EFAULT);
}

static void *wait_on_futexes(void *owned_word) {
    uint32_t word = 0;
    start_wait(CLOCK_REALTIME);
    // The kernel preserves argument registers, and a caller may rely on that.
    register struct timespec *deadline_register __asm__("r10") = &deadline;
    register long bit_set __asm__("r9") = -1;
    long result = SYS_futex;
    __asm__ volatile("syscall"
                     : "+a"(result), "+r"(deadline_register)
                     : "D"(&word), "S"(FUTEX_WAIT_BITSET | FUTEX_CLOCK_REALTIME), "d"(0), "r"(bit_set)
                     : "rcx", "r11", "memory");
    CHECK(deadline_register == &deadline && result == -ETIMEDOUT);
    finish_wait("futex_wait_bitset");

    // Older kernels lack the calls that may fail with ENOSYS, and so have nothing to translate.
    int operations[] = {FUTEX_LOCK_PI, FUTEX_LOCK_PI2 | FUTEX_CLOCK_REALTIME};
    for (int index = 0; index < 2; index++) {
        start_wait(CLOCK_REALTIME);
        CHECK(syscall(SYS_futex, owned_word, operations[index], 0, &deadline, NULL, 0) < 0);
        if (errno != ENOSYS) finish_wait(index == 0 ? "futex_lock_pi" : "futex_lock_pi2");
    }
    uint64_t waiter[3] = {0, (uintptr_t)&word, FUTEX2_SIZE_U32};
    start_wait(CLOCK_REALTIME);
    CHECK(syscall(SYSCALL_FUTEX_WAITV, waiter, 1, 0, &deadline, CLOCK_REALTIME) < 0);
    if (errno != ENOSYS) finish_wait("futex_waitv");
    start_wait(CLOCK_REALTIME);
    CHECK(syscall(SYSCALL_FUTEX_WAIT, &word, 0L, 1L, FUTEX2_SIZE_U32, &deadline, CLOCK_REALTIME) < 0);
    if (errno != ENOSYS) finish_wait("futex_wait");
    return NULL;
}

static void wait_on_timers(clockid_t clock) {
    start_wait(clock);
    CHECK(clock_nanosleep(clock, TIMER_ABSTIME, &deadline, NULL) == 0);
    finish_wait("clock_nanosleep");

    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGALRM);
    sigprocmask(SIG_BLOCK, &signals, NULL);
    timer_t timer;
    CHECK(timer_create(clock, NULL, &timer) == 0);
    start_wait(clock);
    CHECK(timer_settime(timer, TIMER_ABSTIME, &(struct itimerspec){.it_value = deadline}, NULL) == 0);
    CHECK(sigwaitinfo(&signals, NULL) == SIGALRM);
    finish_wait("timer_settime");
    sigprocmask(SIG_UNBLOCK, &signals, NULL);

    if (clock == CLOCK_TAI) return;
    int descriptor = timerfd_create(clock, 0);
    start_wait(clock);
    CHECK(timerfd_settime(descriptor, TFD_TIMER_ABSTIME, &(struct itimerspec){.it_value = deadline}, NULL) == 0);
    CHECK(read(descriptor, &(uint64_t){0}, 8) == 8);
    finish_wait("timerfd_settime");
}

static void ignore_signal(int number) { (void)number; }

int main(void) {
    print_readings();
    wait_on_timers(CLOCK_REALTIME);
    wait_on_timers(CLOCK_TAI);
    wait_on_timers(CLOCK_MONOTONIC);

    uint32_t owned_word = syscall(SYS_gettid);
    pthread_t thread;
    CHECK(pthread_create(&thread, NULL, wait_on_futexes, &owned_word) == 0 && pthread_join(thread, NULL) == 0);

    mqd_t queue = mq_open("/queue", O_RDWR | O_CREAT, 0600, &(struct mq_attr){.mq_maxmsg = 1, .mq_msgsize = 1});
    start_wait(CLOCK_REALTIME);
    CHECK(mq_timedreceive(queue, &(char){0}, 1, NULL, &deadline) < 0 && errno == ETIMEDOUT);
    finish_wait("mq_timedreceive");
    CHECK(mq_send(queue, "x", 1, 0) == 0);
    start_wait(CLOCK_REALTIME);
    CHECK(mq_timedsend(queue, "x", 1, 0, &deadline) < 0 && errno == ETIMEDOUT);
    finish_wait("mq_timedsend");

    sem_t semaphore;
    sem_init(&semaphore, 0, 0);
    start_wait(CLOCK_REALTIME);
    CHECK(sem_timedwait(&semaphore, &deadline) < 0 && errno == ETIMEDOUT);
    finish_wait("sem_timedwait");

    // Signals interrupt this wait, and it restarts with the same deadline.
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore_signal, .sa_flags = SA_RESTART}, NULL);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 7000}, {0, 7000}}, NULL);
    pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    pthread_cond_t condition = PTHREAD_COND_INITIALIZER;
    pthread_mutex_lock(&mutex);
    start_wait(CLOCK_REALTIME);
    while (pthread_cond_timedwait(&condition, &mutex, &deadline) != ETIMEDOUT) continue;
    finish_wait("pthread_cond_timedwait");
    return 0;
}
