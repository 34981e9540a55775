# Version control, and building C.

use_git() {
  export GIT_{AUTHOR,COMMITTER}_{NAME=Ada,EMAIL=ada@example.org,DATE='2001-02-03 04:05:06Z'} GIT_CONFIG_NOSYSTEM=1
  git init -q -b main --template= "$@"
}

commit() { echo "$ROUND $1" >> "$1"; git add "$1"; git commit -qm "$1 $ROUND"; }

look_at_repository() (
  cd "$1"
  git fsck --strict --no-dangling; git log --all --format='%H %d %s'; git reflog --format='%H %gs'
  git --no-optional-locks status --short; git grep ''
)

case_git() {
  use_git
  commit one; commit two
  git checkout -qb "topic-$ROUND" HEAD~; commit three; commit four
  git rebase -q main; git commit -q --amend -m amended
  git checkout -q main; commit five; git merge -q --no-edit "topic-$ROUND"
  echo unfinished >> one; git stash -q; git tag "v$ROUND"; git gc -q --prune=now; git stash pop -q
  git status --short
}
look_git() { look_at_repository .; }

case_git_between_machines() {
  use_git --bare origin
  rm -rf here there
  git clone -q --template= origin here 2> /dev/null
  (cd here; commit one; git push -q origin HEAD:main)
  git clone -q --template= "$OTHER/origin" "$OTHER/there"
  (cd "$OTHER/there"; commit two; git push -q)
  (cd here; commit three; git pull -q --rebase origin main; git push -q origin HEAD:main)
}
look_git_between_machines() { look_at_repository here; git -C origin fsck --strict; git -C origin log --format=%H; }

sources() {
  echo "int round_number(void) { return $ROUND; }" > round.c
  [ -e main.c ] || printf '#include <stdio.h>\nint round_number(void);\nint main() { printf("%%d\\n", round_number()); }\n' > main.c
}

case_make() {
  sources
  cat > Makefile <<'END'
CFLAGS = -MMD -fPIC
all: static shared gold
libround.a: round.o; ar rcsD $@ $^
libround.so: round.o; cc -shared -o $@ $^
static: main.o libround.a; cc -o $@ $^ && strip $@
shared: main.o libround.so; cc -o $@ main.o -L. -lround -Wl,-rpath,'$$ORIGIN'
gold: main.o round.o; cc -fuse-ld=gold -o $@ $^
-include *.d
END
  TMPDIR=. make -j4 > make.log 2>&1; sort make.log
  make -q; make -q -C "$OTHER" --no-print-directory
  ./static; ./shared; ./gold; "$OTHER/shared"
}
look_make() { describe make.log; }

case_cmake_and_ninja() {
  sources
  printf 'cmake_minimum_required(VERSION 3.13)\nproject(p C)\nadd_executable(p main.c round.c)\n' > CMakeLists.txt
  cmake -G Ninja -B build > /dev/null; ninja -C build | wc -l; ninja -C build; build/p
}
look_cmake_and_ninja() { build/p; find . | sort; }
