"""What all scripts share: preconditions, exit codes, polling and HTTP calls."""
import http.client
import json
import signal
import sys
import time
import traceback


class SetupError(Exception):
    """A precondition of the scenario does not hold, so the run says nothing about the promise."""


def require(condition, message):
    if not condition:
        raise SetupError(message)


def run_or_exit(scenario):
    """Returns the result of scenario(), or exits with 2 after any exception or a SIGTERM."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        return scenario()
    except Exception as error:
        traceback.print_exc()
        print(f"set-up failed: got {error!r}, expected the preconditions to hold")
        sys.exit(2)


def run_scenario(scenario):
    """Exits with the result of scenario(is_control), or with 2 if its set-up failed."""
    sys.exit(run_or_exit(lambda: scenario("--control" in sys.argv[1:])))


def wait_until(predicate, timeout_seconds, interval_seconds=0.1):
    """Returns the first truthy result of predicate(), or None after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(interval_seconds)
    return None


def send_request(port, path, body, method, timeout_seconds, headers=None, tls_context=None):
    """Returns the status and the JSON object or text of the reply. Without a reply, the status is 0."""
    connection = (http.client.HTTPSConnection("127.0.0.1", port, timeout=timeout_seconds, context=tls_context)
                  if tls_context else http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_seconds))
    try:
        connection.request(method or ("GET" if body is None else "POST"), path, None if body is None else json.dumps(body), headers or {})
        response = connection.getresponse()
        text = response.read().decode()
        return response.status, json.loads(text) if text.startswith("{") else text
    except (OSError, http.client.HTTPException) as error:
        return 0, {"error": repr(error)}
    finally:
        connection.close()
