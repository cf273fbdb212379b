"""What the test talks to. Usage: AGENT.py SEED BUGS, where BUGS are the ids of open bugs whose steps are not left out."""
import ctypes, errno, json, os, random, socket, sys, time

SEED = int(sys.argv[1])
R = random.Random(SEED)
libc = ctypes.CDLL(None, use_errno=True)

def avoids(bug):
    """Marks what is left out for a bug of docs/known-issues.md."""
    return bug not in sys.argv[2].split(",")

def ck(result):
    if result == -1: raise OSError(ctypes.get_errno(), "")
    return result

def attempt(f, *args):
    try: return f(*args)
    except OSError as e: return errno.errorcode[e.errno]

def choose(table):
    return R.choices([make for _, make in table], [weight for weight, _ in table])[0]()

class Server:
    """Its agent has draw(), do(op), state() and spoil(). Only the sandbox that is left alone draws."""
    def __init__(self, agent):
        self.agent, self.todo, self.done, self.slowly = agent, [], [], False
        self.state, self.spoil = agent.state, agent.spoil

    def draw(self, n):
        ops = (json.loads(json.dumps(self.agent.draw())) for _ in range(n))
        return [{"Op": op, "Result": self.agent.do(op)} for op in ops]

    def begin(self, ops, slowly):
        self.todo, self.done, self.slowly = ops, [], slowly

    def results(self):
        return self.done

    def serve(self):
        listener = socket.create_server(("127.0.0.1", 9000))
        while True:
            with listener.accept()[0] as c, c.makefile("rb") as f:
                method, *args = json.loads(f.readline())
                c.sendall(json.dumps(getattr(self, method)(*args)).encode())
            while self.todo:
                self.done.append(self.agent.do(self.todo.pop(0)))
                time.sleep(0.006 * self.slowly)
