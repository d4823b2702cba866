# Shards of the link

An acceptor's link thread was saturated, so several sockets now share its port.
