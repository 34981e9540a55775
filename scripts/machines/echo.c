/* A bare echo by UDP: what a network can carry, and how long it takes, without Tidewater.

       echo serve PORT
       echo ask PORT RATE SECONDS HOST...

   `ask` sends to the hosts in turn, in ticks of a millisecond, as the benchmark's clients do. Each second it prints a line of JSON:
   how many packets it sent, and the replies by their round trip. Bucket n begins at 2^(n/8) microseconds. */
#define _GNU_SOURCE
#include <math.h>
#include <netdb.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>

/* A `stat` and its reply are about this long. */
enum { PACKET_BYTES = 160, BATCH = 64, BUCKETS = 256, SOCKET_BYTES = 4 << 20 };

static union { double sent_at; char bytes[PACKET_BYTES]; } packets[BATCH];
static struct iovec buffers[BATCH];
static struct sockaddr_in peers[BATCH];
static struct mmsghdr messages[BATCH];

static double now(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

static int serve(int udp, int port) {
  struct sockaddr_in any = {.sin_family = AF_INET, .sin_port = htons(port)};
  if (bind(udp, (struct sockaddr *)&any, sizeof any)) return perror("bind"), 1;
  for (;;) {
    int count = recvmmsg(udp, messages, BATCH, MSG_WAITFORONE, NULL);
    if (count > 0) sendmmsg(udp, messages, count, 0);
  }
}

static int ask(int udp, const char *port, double rate, int seconds, int host_count, char **names) {
  struct sockaddr_in hosts[host_count];
  for (int at = 0; at < host_count; at++) {
    struct addrinfo *found, wanted = {.ai_family = AF_INET};
    if (getaddrinfo(names[at], port, &wanted, &found)) return fprintf(stderr, "%s is unknown\n", names[at]), 1;
    memcpy(&hosts[at], found->ai_addr, sizeof *hosts);
  }
  double began = now(CLOCK_MONOTONIC), elapsed;
  long sent = 0;
  for (int second = 1; second <= seconds; second++) {
    long waits[BUCKETS] = {0}, sent_before = sent;
    while ((elapsed = now(CLOCK_MONOTONIC) - began) < second) {
      int count = 0;
      for (; count < BATCH && sent < floor(elapsed * 1e3) / 1e3 * rate; count++, sent++) {
        peers[count] = hosts[sent % host_count];
        packets[count].sent_at = elapsed;
      }
      if (count) sendmmsg(udp, messages, count, 0);
      if (count < BATCH) poll(&(struct pollfd){.fd = udp, .events = POLLIN}, 1, 1);
      count = recvmmsg(udp, messages, BATCH, MSG_DONTWAIT, NULL);
      elapsed = now(CLOCK_MONOTONIC) - began;
      while (count-- > 0) waits[(int)fmin(BUCKETS - 1, 8 * log2(1 + 1e6 * (elapsed - packets[count].sent_at)))]++;
    }
    printf("{\"at\": %.1f, \"sent\": %ld, \"waits\": {", now(CLOCK_REALTIME), sent - sent_before);
    for (int bucket = 0, shown = 0; bucket < BUCKETS; bucket++)
      if (waits[bucket]) printf("%s\"%d\": %ld", shown++ ? ", " : "", bucket, waits[bucket]);
    puts("}}");
    fflush(stdout);
  }
  return 0;
}

int main(int argc, char **argv) {
  int udp = socket(AF_INET, SOCK_DGRAM, 0);
  setsockopt(udp, SOL_SOCKET, SO_RCVBUF, &(int){SOCKET_BYTES}, sizeof(int));
  for (int at = 0; at < BATCH; at++) {
    buffers[at] = (struct iovec){&packets[at], PACKET_BYTES};
    messages[at].msg_hdr = (struct msghdr){.msg_name = &peers[at], .msg_namelen = sizeof *peers, .msg_iov = &buffers[at], .msg_iovlen = 1};
  }
  if (argc == 3 && !strcmp(argv[1], "serve")) return serve(udp, atoi(argv[2]));
  if (argc > 5 && !strcmp(argv[1], "ask")) return ask(udp, argv[2], atof(argv[3]), atoi(argv[4]), argc - 5, argv + 5);
  return fputs("usage: echo serve PORT | echo ask PORT RATE SECONDS HOST...\n", stderr), 2;
}
