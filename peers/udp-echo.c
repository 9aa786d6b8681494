/* The kernel's share of a DNS answer: a loopback UDP server that does no lookup.
 * It sets QR in each query, and pads its OPT record so that the reply has a typical size.
 * It reads and sends in batches, and never lingers.
 *
 *   cc -O2 -pthread -o udp-echo udp-echo.c && ./udp-echo PORT THREADS
 */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>

enum { BATCH = 64, REPLY_BYTES = 400, QR = 0x80, PADDING = 12 };

static void put_u16(unsigned char *at, int value)
{
    at[0] = value >> 8;
    at[1] = value;
}

static int open_socket(int port)
{
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(port),
                                  .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
    int fd = socket(AF_INET, SOCK_DGRAM, 0), on = 1, buffer = 4 << 20, omit = IP_PMTUDISC_OMIT;
    /* Like the name servers, ignore path MTU discovery. */
    setsockopt(fd, IPPROTO_IP, IP_MTU_DISCOVER, &omit, sizeof omit);
    setsockopt(fd, SOL_SOCKET, SO_REUSEPORT, &on, sizeof on);
    setsockopt(fd, SOL_SOCKET, SO_RCVBUF, &buffer, sizeof buffer);
    if (bind(fd, (struct sockaddr *)&address, sizeof address))
        err(1, "bind");
    return fd;
}

static void *serve(void *port)
{
    unsigned char packet[BATCH][REPLY_BYTES] = {0};
    struct sockaddr_in peer[BATCH];
    struct iovec iov[BATCH];
    struct mmsghdr batch[BATCH];
    int fd = open_socket(atoi(port));

    for (int i = 0; i < BATCH; i++) {
        iov[i] = (struct iovec){packet[i], REPLY_BYTES};
        batch[i].msg_hdr = (struct msghdr){.msg_name = &peer[i], .msg_namelen = sizeof peer[i],
                                           .msg_iov = &iov[i], .msg_iovlen = 1};
    }
    for (;;) {
        int count = recvmmsg(fd, batch, BATCH, MSG_WAITFORONE, NULL);
        for (int i = 0; i < count; i++) {
            /* The loads end each query with an OPT record that has no options. */
            int length = batch[i].msg_len, room = REPLY_BYTES - length;
            packet[i][2] |= QR;
            if (length < 12 || room < 4)
                continue;
            put_u16(packet[i] + length - 2, room);
            put_u16(packet[i] + length, PADDING);
            put_u16(packet[i] + length + 2, room - 4);
        }
        if (count > 0 && sendmmsg(fd, batch, count, 0) < 0)
            err(1, "sendmmsg");
    }
}

int main(int argc, char **argv)
{
    pthread_t thread;

    if (argc != 3)
        errx(2, "usage: udp-echo PORT THREADS");
    for (int i = 1; i < atoi(argv[2]); i++)
        pthread_create(&thread, NULL, serve, argv[1]);
    serve(argv[1]);
}
