"""Depth-first search over actions that cannot be undone, in one sandbox: snapshot, try, roll back."""

from forkyard import Client, Sandbox

# Each action changes the number in /n for good. The goal is to get from 1 to 22.
ACTIONS = {"triple": "n * 3", "add four": "n + 4", "double": "n * 2"}
GOAL = 22


def search(box: Sandbox, depth: int) -> list[str] | None:
    with box.snapshot() as here:
        for name, formula in ACTIONS.items():
            n = int(box.exec(f"n=$(</n); echo {name} >>/history; echo $(({formula})) | tee /n").stdout)
            if n == GOAL:
                return [name]
            if n < GOAL and depth > 1 and (rest := search(box, depth - 1)):
                return [name, *rest]
            box.rollback(here)
    return None


if __name__ == "__main__":
    with Client() as yard, yard.create("base") as box:
        box.write("/n", "1")
        print("Found:", search(box, depth=4))
        print("The sandbox remembers only:", box.read("/history").decode().splitlines())
