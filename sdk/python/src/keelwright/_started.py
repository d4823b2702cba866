"""Notes the tasks, jobs and threads that a handler starts, since it has got only halfway while one of them is still to use its handle.

Python has no events for these, so each event loop gets a task factory, and two methods are wrapped. That changes nothing of how they run.
"""

import asyncio
import concurrent.futures
import functools
import gc
import inspect
import threading
import time
from collections import deque
from contextvars import ContextVar
from types import FrameType, FunctionType, ModuleType
from typing import Any, TypeAlias

THREAD_WAIT = 0.25  # a thread can be a moment behind the signal that its handler waited for
MOST_OBJECTS = 20_000  # that are searched for a thread's handle. One that holds more may have it.

Work: TypeAlias = asyncio.Task[Any] | concurrent.futures.Future[Any] | threading.Thread

started: ContextVar[set[Work] | None] = ContextVar("keelwright_started", default=None)
"""What the calling code's scope has started, if it has one."""


def watch_running_loop() -> None:
    loop = asyncio._get_running_loop()
    if not loop or hasattr(factory := loop.get_task_factory(), "notes_started"):
        return
    make_eager: Any = getattr(asyncio, "create_eager_task_factory", None)  # since 3.12
    watching: Any = functools.partial(_create_task, factory)
    # anyio knows an eager factory by its code, and then calls its constructor, since its own tasks must not start eagerly.
    if make_eager and isinstance(factory, FunctionType) and factory.__closure__ and factory.__code__ is make_eager(None).__code__:
        watching = make_eager(functools.partial(_construct_task, factory.__closure__[0].cell_contents))
    watching.notes_started = True
    loop.set_task_factory(watching)


def unfinished(works: set[Work], scope: object) -> Work | None:
    """Returns some work that a scope has started, and has neither waited for nor cancelled."""
    give_up = time.monotonic() + THREAD_WAIT
    for work in works.copy():
        patience = max(0, give_up - time.monotonic())
        if isinstance(work, asyncio.Task):
            if not work.done() and not work.cancelling():
                return work
        elif isinstance(work, concurrent.futures.Future):
            if not work.done() and concurrent.futures.wait([work], patience).not_done:
                return work
        elif work.is_alive() and _was_given(work, scope):  # any other may be a library's worker, which starts on first use and never ends
            work.join(patience)
            if work.is_alive():
                return work
    return None


def _was_given(thread: threading.Thread, scope: object) -> bool:
    """Searches a thread's function, its arguments and what those hold. It stops at the things from which everything can be reached."""
    ahead: deque[object] = deque([thread])
    seen: dict[int, object] = {}
    while ahead and len(seen) < MOST_OBJECTS:
        if (held := ahead.popleft()) is scope:
            return True
        if id(held) not in seen and gc.is_tracked(held) and not issubclass(type(held), (type, ModuleType, FrameType, asyncio.AbstractEventLoop, asyncio.Future)):
            seen[id(held)] = held
            ahead += (held.__closure__, held.__defaults__, held.__kwdefaults__) if type(held) is FunctionType else gc.get_referents(held)
    return bool(ahead)


def _noted(future: Any) -> Any:
    if (works := started.get()) is not None:
        works.add(future)
        future.add_done_callback(works.discard)
    return future


def _create_task(factory: Any, loop: asyncio.AbstractEventLoop, coroutine: Any, **options: Any) -> Any:
    return _construct_task(functools.partial(factory, loop) if factory else functools.partial(asyncio.Task, loop=loop), coroutine, **options)


def _construct_task(constructor: Any, coroutine: Any, /, **options: Any) -> Any:
    task = constructor(coroutine, **options)
    return _noted(task) if inspect.iscoroutine(coroutine) else task  # the loop also makes one to close a generator


@functools.cache
def watch_threads() -> None:
    plain_submit: Any = concurrent.futures.ThreadPoolExecutor.submit
    plain_start = threading.Thread.start

    @functools.wraps(plain_submit)
    def submit(*args: Any, **options: Any) -> Any:
        return _noted(plain_submit(*args, **options))

    @functools.wraps(plain_start)
    def start(thread: threading.Thread) -> None:
        plain_start(thread)
        if (works := started.get()) is not None:
            works.add(thread)

    concurrent.futures.ThreadPoolExecutor.submit = submit  # type: ignore[method-assign]
    threading.Thread.start = start  # type: ignore[method-assign, assignment]
