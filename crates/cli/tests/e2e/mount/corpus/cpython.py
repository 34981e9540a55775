"""Runs CPython's own tests of its file modules in a local directory and on a mount, which is the argument.

A test that passes locally must pass on the mount, unless it ends with an error that docs/using/semantics.md names.
"""

import json, os, pwd, re, resource, subprocess, sys, test.support, unittest
from concurrent.futures import ThreadPoolExecutor

MODULES = """bz2 dbm_dumb fcntl file filecmp fileinput fileio genericpath glob gzip io mmap os pathlib posix posixpath
    py_compile shelve shutil stat tarfile tempfile unicode_file unicode_file_functions zipfile zipimport""".split()

# The errors that docs/using/semantics.md names, by the call that gets them.
REFUSALS = [
    r"test_copytree_retains_permissions.*\[Errno 13\]",  # It lists a directory that it may not search.
]


def run_here(module, report):
    """Writes down how each test of the module ended: with nothing, a traceback, or why it was skipped."""
    endings, report = {}, open(report, "w")
    if os.getuid() == 0:
        nobody = pwd.getpwnam("nobody")
        os.chown(".", nobody.pw_uid, nobody.pw_gid), os.setgroups([]), os.setgid(nobody.pw_gid), os.setuid(nobody.pw_uid)
    # These make the tests of sparse files of many gigabytes skip themselves. A mount may store every zero.
    test.support.use_resources = []
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 28, 1 << 28))

    class Result(unittest.TestResult):
        def addSuccess(self, test):
            endings[test.id()] = None

    result = Result()
    unittest.defaultTestLoader.loadTestsFromName(f"test.test_{module}").run(result)
    endings.update((getattr(it, "test_case", it).id(), text) for it, text in result.errors + result.failures)
    endings.update((getattr(it, "test_case", it).id(), f"skipped: {why}") for it, why in result.skipped)
    with report:
        json.dump(endings, report)


def run_in(place, module):
    directory, report = os.path.abspath(f"{place}/{module}"), os.path.abspath(f"{place}-{module}.json")
    os.makedirs(directory)
    command = [sys.executable, "-B", __file__, module, report]
    ran = subprocess.run(command, cwd=directory, env={**os.environ, "TMPDIR": directory}, capture_output=True)
    assert ran.returncode == 0, (module, ran.stderr)
    with open(report) as file:
        return json.load(file)


def compare(mount):
    with ThreadPoolExecutor(16) as pool:
        runs = [[pool.submit(run_in, place, module) for place in [mount, "local"]] for module in MODULES]
    passed, refused, different = 0, 0, 0
    for mounted, local in [[run.result() for run in pair] for pair in runs]:
        assert None in local.values(), "a module's tests did not run"
        for test in [test for test, ending in local.items() if ending is None]:
            if mounted.setdefault(test, "it did not run") is None:
                passed += 1
            elif any(re.search(refusal, mounted[test], re.DOTALL) for refusal in REFUSALS):
                refused += 1
            else:
                different += 1
                print(test, mounted[test], sep="\n")
    print(f"{passed} pass, {refused} meet a documented refusal, {different} differ")
    sys.exit(different > 0)


if __name__ == "__main__":
    compare(*sys.argv[1:]) if len(sys.argv) == 2 else run_here(*sys.argv[1:])
