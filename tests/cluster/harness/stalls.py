"""Processes that often wait for a CPU."""

import signal
import threading
import time
from contextlib import contextmanager

STALL_DURATION_S, STALL_INTERVAL_S = 0.06, 0.02


@contextmanager
def stall_repeatedly(targets, send_signal):
    """Stops each of `targets` in turn, with `send_signal(target, signal_number)`."""
    is_finished = threading.Event()

    def repeat_stalls():
        for target in targets:
            if is_finished.wait(STALL_INTERVAL_S):
                return
            send_signal(target, signal.SIGSTOP)
            time.sleep(STALL_DURATION_S)
            send_signal(target, signal.SIGCONT)

    thread = threading.Thread(target=repeat_stalls)
    thread.start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()
