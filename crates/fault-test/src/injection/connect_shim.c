/* Preloaded into the nodes of a test cluster; network.rs builds its setting.
 *
 * FAULT_TEST_PORT_MAP is a list such as "7001:40000,7004:40001,". An IPv4 connection to the first port
 * of a pair goes to the second. Without that variable it changes nothing. */

#define _GNU_SOURCE
#include <dlfcn.h>
#include <netinet/in.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>

static const char *port_map;
static int (*connect_socket)(int, __CONST_SOCKADDR_ARG, socklen_t);

__attribute__((constructor)) static void initialize_connect_shim(void) {
    connect_socket = dlsym(RTLD_NEXT, "connect");
    port_map = getenv("FAULT_TEST_PORT_MAP");
}

int connect(int descriptor, __CONST_SOCKADDR_ARG address, socklen_t length) {
    if (!port_map || address.__sockaddr__->sa_family != AF_INET) {
        return connect_socket(descriptor, address, length);
    }
    struct sockaddr_in target = *address.__sockaddr_in__;
    unsigned short port, proxy_port;
    int pair_length;
    for (const char *pair = port_map; sscanf(pair, "%hu:%hu,%n", &port, &proxy_port, &pair_length) == 2;
         pair += pair_length) {
        if (htons(port) == address.__sockaddr_in__->sin_port) {
            target.sin_port = htons(proxy_port);
        }
    }
    return connect_socket(descriptor, &target, sizeof target);
}
