# limit-19. A generation that was set in advance accepted a stale store

**Fixed.** See [ops-1006](ops-1006-a-word-worked-for-another-service.md).
