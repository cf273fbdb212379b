from forkyard import Client


def test_page(run_page, model):
    replies = ["echo 'Hello, world!' >hello.txt", "cat hello.txt", "exit"]
    output = run_page("verifiers.md", MODEL_URL=model(replies.__getitem__))
    assert output.splitlines() == ["reward 1.0 errors []"] * 4
    with Client() as yard:
        assert yard.sandboxes() == []
