/* An echo like peers/udp-echo.c, with a switch for each way to make the kernel do less.
 *
 *   echo PORT [threads=4] [sockets=THREADS] [linger_us=0] [probe=0] [reply=400] [slot=512] [uring=0]
 *
 * With more sockets than threads, each thread reads its sockets in turn and must linger.
 */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <liburing.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { BATCH = 64, MAX_SOCKETS = 64, QR = 0x80, PADDING = 12, RING_SLOTS = 1024 };

static int threads = 4, sockets, linger_us, probe, reply_bytes = 400, slot_bytes = 512;
static int uring, fds[MAX_SOCKETS];

static void put_u16(unsigned char *at, int value)
{
    at[0] = value >> 8;
    at[1] = value;
}

/* The load ends each query with an OPT record that has no options. */
static void turn_into_reply(unsigned char *packet, int length)
{
    int room = reply_bytes - length;
    packet[2] |= QR;
    if (length < 12 || room < 4)
        return;
    put_u16(packet + length - 2, room);
    put_u16(packet + length, PADDING);
    put_u16(packet + length + 2, room - 4);
}

static int open_socket(int port)
{
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(port),
                                  .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
    int fd = socket(AF_INET, SOCK_DGRAM, 0), on = 1, buffer = 4 << 20;
    int mode = probe ? IP_PMTUDISC_PROBE : IP_PMTUDISC_OMIT;
    setsockopt(fd, IPPROTO_IP, IP_MTU_DISCOVER, &mode, sizeof mode);
    setsockopt(fd, SOL_SOCKET, SO_REUSEPORT, &on, sizeof on);
    setsockopt(fd, SOL_SOCKET, SO_RCVBUF, &buffer, sizeof buffer);
    if (bind(fd, (struct sockaddr *)&address, sizeof address))
        err(1, "bind");
    return fd;
}

static void *serve(void *first)
{
    unsigned char *slots = calloc(BATCH, slot_bytes);
    struct sockaddr_in peer[BATCH];
    struct iovec iov[BATCH];
    struct mmsghdr batch[BATCH];
    int flags = sockets > threads ? MSG_DONTWAIT : MSG_WAITFORONE;

    for (int i = 0; i < BATCH; i++)
        batch[i].msg_hdr = (struct msghdr){.msg_name = &peer[i], .msg_namelen = sizeof peer[i],
                                           .msg_iov = &iov[i], .msg_iovlen = 1};
    for (;;) {
        int is_behind = 0;
        for (long s = (long)first; s < sockets; s += threads) {
            for (int i = 0; i < BATCH; i++)
                iov[i] = (struct iovec){slots + i * slot_bytes, slot_bytes};
            int count = recvmmsg(fds[s], batch, BATCH, flags, NULL);
            for (int i = 0; i < count; i++) {
                turn_into_reply(iov[i].iov_base, batch[i].msg_len);
                iov[i].iov_len = reply_bytes;
            }
            if (count > 0 && sendmmsg(fds[s], batch, count, 0) < 0)
                err(1, "sendmmsg");
            is_behind |= count == BATCH;
        }
        if (linger_us && !is_behind)
            usleep(linger_us);
    }
}

/* One multishot receive for each socket, into a ring of buffers. Replies go from the same buffers,
 * and UDP sends them while they are submitted, so the buffers can go back right after. */
static void *serve_uring(void *first)
{
    unsigned char *slots = calloc(RING_SLOTS, 2048);
    struct msghdr wanted = {.msg_namelen = sizeof(struct sockaddr_in)};
    static __thread struct { struct msghdr header; struct iovec iov; } out[RING_SLOTS];
    struct io_uring ring;
    struct io_uring_buf_ring *buffers = aligned_alloc(4096, RING_SLOTS * sizeof(struct io_uring_buf));
    struct io_uring_buf_reg registration = {.ring_addr = (unsigned long)buffers,
                                            .ring_entries = RING_SLOTS};
    int fd = fds[(long)first], is_armed = 0, used[RING_SLOTS], count = RING_SLOTS;

    memset(buffers, 0, RING_SLOTS * sizeof(struct io_uring_buf));
    if (io_uring_queue_init(2 * RING_SLOTS, &ring,
                            IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN) ||
        io_uring_register_buf_ring(&ring, &registration, 0) || io_uring_register_files(&ring, &fd, 1))
        errx(1, "this kernel refuses io_uring");
    for (int i = 0; i < RING_SLOTS; i++)
        used[i] = i;
    for (;;) {
        struct io_uring_sqe *sqe;
        struct io_uring_cqe *cqe;
        unsigned head, seen = 0;
        for (int i = 0; i < count; i++)
            io_uring_buf_ring_add(buffers, slots + used[i] * 2048, 2048, used[i], RING_SLOTS - 1, i);
        io_uring_buf_ring_advance(buffers, count);
        if (!is_armed) {
            io_uring_prep_recvmsg_multishot(sqe = io_uring_get_sqe(&ring), 0, &wanted, 0);
            sqe->flags |= IOSQE_FIXED_FILE | IOSQE_BUFFER_SELECT;
            sqe->buf_group = 0;
            io_uring_sqe_set_data64(sqe, is_armed = 1);
        }
        io_uring_submit_and_wait(&ring, 1);
        count = 0;
        io_uring_for_each_cqe(&ring, head, cqe) {
            seen++;
            is_armed &= !cqe->user_data || cqe->flags & IORING_CQE_F_MORE;
            if (!cqe->user_data || cqe->res < 0)
                continue;
            int id = used[count++] = cqe->flags >> IORING_CQE_BUFFER_SHIFT;
            struct io_uring_recvmsg_out *in = (void *)(slots + id * 2048);
            out[id].iov = (struct iovec){io_uring_recvmsg_payload(in, &wanted), reply_bytes};
            out[id].header = (struct msghdr){.msg_name = io_uring_recvmsg_name(in),
                .msg_namelen = wanted.msg_namelen, .msg_iov = &out[id].iov, .msg_iovlen = 1};
            turn_into_reply(out[id].iov.iov_base, in->payloadlen);
            io_uring_prep_sendmsg(sqe = io_uring_get_sqe(&ring), 0, &out[id].header, MSG_DONTWAIT);
            sqe->flags |= IOSQE_FIXED_FILE | IOSQE_CQE_SKIP_SUCCESS;
            io_uring_sqe_set_data64(sqe, 0);
        }
        io_uring_cq_advance(&ring, seen);
        io_uring_submit(&ring);
        if (linger_us && count < BATCH)
            usleep(linger_us);
    }
}

int main(int argc, char **argv)
{
    struct { const char *name; int *value; } options[] = {
        {"threads=", &threads}, {"sockets=", &sockets}, {"linger_us=", &linger_us},
        {"probe=", &probe}, {"reply=", &reply_bytes}, {"slot=", &slot_bytes},
        {"uring=", &uring},
    };
    pthread_t thread;

    if (argc < 2)
        errx(2, "usage: echo PORT [NAME=NUMBER]...");
    for (int i = 2; i < argc; i++)
        for (size_t o = 0; o < sizeof options / sizeof *options; o++)
            if (!strncmp(argv[i], options[o].name, strlen(options[o].name)))
                *options[o].value = atoi(argv[i] + strlen(options[o].name));
    sockets = sockets ? sockets : threads;
    if (threads < 1 || sockets < threads || sockets > MAX_SOCKETS || reply_bytes > slot_bytes)
        errx(2, "give 1 <= threads <= sockets <= %d, and reply <= slot", MAX_SOCKETS);
    for (int s = 0; s < sockets; s++)
        fds[s] = open_socket(atoi(argv[1]));
    for (long t = 0; t < threads; t++)
        pthread_create(&thread, NULL, uring ? serve_uring : serve, (void *)t);
    pthread_join(thread, NULL);
}
