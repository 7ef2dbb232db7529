/* Preloaded into mpiexec, whose listeners take connections with no key, and which has no option for their address.
 * It is a library of its own, with nothing of Python's. */

#include <netinet/in.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

int bind(int socket, const struct sockaddr *address, socklen_t length) {
    union {
        struct sockaddr_in v4;
        struct sockaddr_in6 v6;
    } own;
    int family = address && length >= sizeof own.v4 ? address->sa_family : AF_UNSPEC;
    if (family != AF_INET && family != AF_INET6) return syscall(SYS_bind, socket, address, length);
    length = length < sizeof own ? length : sizeof own;
    memcpy(&own, address, length);
    if (family == AF_INET) {
        own.v4.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
    } else {
        own.v6.sin6_addr = in6addr_loopback;
    }
    return syscall(SYS_bind, socket, &own, length);
}
